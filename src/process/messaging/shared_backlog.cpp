#include "process/messaging/shared_backlog.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "codec/flat_graph.h"

namespace alate {
namespace {

constexpr size_t kMinExcessBytes = 256 << 10;
/// An examined message may be cyclic. What lies beyond this many of its slots counts as received.
constexpr size_t kMaxVisitedSlotCount = 256;

template <typename Visitor>
void visit_message_values(const Message& message, const Visitor& visit) {
  const FlatGraph graph = message.get_graph();
  visit(graph.root);
  scan_slots(graph.words, visit);
}

template <typename Visitor>
void visit_outer_values(Value root, const Visitor& visit) {
  boost::container::static_vector<Value, kMaxVisitedSlotCount> values{root};
  for (size_t index = 0; index < values.size(); ++index) {
    const Value value = values[index];
    visit(value);
    if (!value.is_pointer() || is_shared_pointer(value)) continue;
    std::span<const Value> slots;
    if (value.is_pair()) {
      slots = {value.get_address(), 2};
    } else if (const Header header = get_header(value); header.has_slots()) {
      slots = {value.get_address() + 1, header.get_length()};
    }
    slots = slots.first(std::min(slots.size(), kMaxVisitedSlotCount - values.size()));
    values.insert(values.end(), slots.begin(), slots.end());
  }
}

}  // namespace

std::unique_ptr<SharedBacklog> SharedBacklog::measure_mailbox(const Mailbox& mailbox,
                                                              const Message* newest,
                                                              PayerId payer) {
  SharedBacklog backlog;
  const auto count_value = [&](Value value) {
    if (is_shared_pointer(value) && find_owner(value).get_payer() == payer) {
      backlog.add_object(find_owner(value));
    }
  };
  const auto count_message = [&](const Message& message) {
    visit_message_values(message, count_value);
  };
  Mailbox::visit_messages(newest, count_message);
  mailbox.visit_taken(count_message);
  for (Value entry = mailbox.get_next_entry(kFalse); entry.is_pair(); entry = get_cdr(entry)) {
    visit_outer_values(get_car(entry), count_value);
  }
  if (backlog.get_excess_bytes() < kMinExcessBytes) return nullptr;
  backlog.measurement_time_ = Clock::now();
  return std::make_unique<SharedBacklog>(std::move(backlog));
}

void SharedBacklog::compare_with_previous(const SharedBacklog& previous) {
  const auto is_present = [&](const void* address) { return addresses_.contains(address); };
  if (previous.measurement_time_ && std::ranges::all_of(previous.addresses_, is_present)) {
    stall_duration_ = previous.stall_duration_ + (*measurement_time_ - *previous.measurement_time_);
  }
}

size_t SharedBacklog::add_message(const Message& message, PayerId payer) {
  const size_t previous_bytes = total_bytes_;
  visit_message_values(message, [&](Value value) {
    if (!is_shared_pointer(value)) return;
    // The next census makes `payer` adopt what has come from a server.
    const NodeObject& object = find_owner(value);
    if (object.get_payer() == payer || object.get_payer() == kNoPayer) add_object(object);
  });
  return total_bytes_ - previous_bytes;
}

void SharedBacklog::add_object(const NodeObject& object) {
  if (!addresses_.insert(&object).second) return;
  const size_t byte_count = get_shared_block_size(&object);
  total_bytes_ += byte_count;
  largest_bytes_ = std::max(largest_bytes_, byte_count);
}

}  // namespace alate
