#include "process/messaging/mailbox.h"

#include "codec/flat_graph.h"
#include "codec/wire/encoded_messages.h"
#include "process/accounting/memory_share.h"
#include "value/error.h"

namespace alate {
namespace {

/// The Message::kind of a NoticeCharge. No visitor sees it, so a migration leaves it behind.
constexpr uint8_t kChargeKind = 4;

/// Precedes a list for which `payer` is charged.
struct NoticeCharge {
  MemoryShare* payer;
  int64_t list_bytes;
};

size_t count_list_elements(const FlatGraph& list) {
  size_t count = 0;
  for (Value rest = list.root; rest.is_pair(); ++count)
    rest = get_cdr(resolve_offset(rest, list.words.data()));
  return count;
}

Value unpack_list(Heap& heap, const Message& first) {
  const Value element = unpack_message(heap, first);
  return heap.make_pair(
      element, first.kind == Mailbox::kListPrefix ? unpack_list(heap, *first.next) : kNull);
}

/// One allocation for the list of `prefix` and `last`, of which none points into a heap.
MessagePtr make_atom_list(std::span<const Value> prefix, Value last) {
  SmallGraph list;
  list.offset_mask = list.word_count = 0;
  for (size_t index = 0; index <= prefix.size(); ++index, list.word_count += 2) {
    // The slot before a pair is the root or the previous cdr.
    list.slots[list.word_count] =
        Value::from_bits(list.word_count * sizeof(Value) + Value::kPairTag);
    list.offset_mask |= (uint64_t{1} << list.word_count) >> 1;
    mark_if_collecting(list.slots[list.word_count + 1] =
                           index < prefix.size() ? prefix[index] : last);
  }
  list.slots[list.word_count] = kNull;
  return Message::create(list);
}

}  // namespace

void Mailbox::push_list(std::span<const Value> prefix, MessagePtr last, MemoryShare* payer) {
  if (last->is_small() && last->get_size() == sizeof(Message)) {
    last = make_atom_list(prefix, last->place_small_value(nullptr, 0));
    prefix = {};
  }
  const size_t previous_bytes = incoming_bytes_;
  if (payer != nullptr) {
    const NoticeCharge charge{
        payer, static_cast<int64_t>(prefix.size() * sizeof(Message) + last->get_size())};
    MessagePtr record = Message::create_raw(kChargeKind, view_as_bytes(&charge), {});
    payer->charge_notice(charge.list_bytes + static_cast<int64_t>(record->get_size()));
    push_message(std::move(record));
  }
  for (const Value element : prefix) {
    MessagePtr message = make_message(element);
    message->kind = kListPrefix;
    push_message(std::move(message));
  }
  push_message(std::move(last));
  if (payer != nullptr) incoming_bytes_ = previous_bytes;
}

void Mailbox::pop_charge() {
  const auto charge = ByteReader(taken_->get_raw_bytes()).read_fixed<NoticeCharge>();
  const int64_t byte_count = charge.list_bytes + static_cast<int64_t>(taken_->get_size());
  set_taken_bytes(get_taken_bytes() + byte_count);
  pop_taken();
  charge.payer->charge_notice(-byte_count);
}

Value Mailbox::unpack_special(Heap& heap) {
  static_assert(kBatch != kEncodedMessagesKind && kChargeKind != kEncodedMessagesKind);
  if (taken_->kind == kChargeKind) pop_charge();
  if (taken_->kind == kBatch) {
    const Value entry = examine_batch(heap);
    remove_entry(heap, kFalse, entry);
    return get_car(entry);
  }
  try {
    const Value value = unpack_oldest(heap);
    remove_oldest();
    return value;
  } catch (const SchemeError& error) {
    if (error.kind != ErrorKind::kLimit) remove_oldest();  // It can never be decoded.
    throw;
  }
}

Value Mailbox::unpack_oldest(Heap& heap) const {
  if (taken_->kind == kEncodedMessagesKind)
    return decode_received_value(heap, ByteReader(taken_->get_raw_bytes()).read_bytes());
  return taken_->kind == kListPrefix ? unpack_list(heap, *taken_) : unpack_message(heap, *taken_);
}

void Mailbox::remove_oldest() {
  if (taken_->kind == kEncodedMessagesKind) {
    take_encoded_value(*taken_);
    if (!taken_->get_raw_bytes().empty()) return;
  }
  while (pop_taken()->kind == kListPrefix) continue;
}

Value Mailbox::examine_batch(Heap& heap) {
  const Value entries = unpack_message(heap, *taken_);
  const size_t byte_count = pop_taken()->get_size();
  size_t entry_count = 0;
  if (first_entry_.is_null()) {
    first_entry_ = entries;
  } else {
    heap.store_cdr(last_entry_, entries);
    entry_count = 1;
  }
  Value last = entries;
  for (; !get_cdr(last).is_null(); last = get_cdr(last)) ++entry_count;
  last_entry_ = last;
  examined_count_ += entry_count;
  if (entry_count != 0) set_examined_bytes(get_examined_bytes() + byte_count);
  return entries;
}

Value Mailbox::append_entries(Heap& heap) {
  if (taken_->kind == kBatch) return examine_batch(heap);
  const Value* const first_word = heap.registers.top;
  const Value entry = unpack_entry(heap);
  // That excludes the entry, which is a pair.
  const size_t byte_count = sizeof(Message) + (heap.registers.top - first_word - 2) * sizeof(Value);
  heap.store_cdr(last_entry_, entry);
  set_examined_bytes(get_examined_bytes() + byte_count);
  ++examined_count_;
  return last_entry_ = entry;
}

void Mailbox::unlink_entry(Heap& heap, Value previous, Value entry) {
  // A `recv` inside a guard may have removed either entry.
  if (!is_entry_present(entry)) return;
  if (!is_entry_present(previous)) previous = kFalse;
  while (get_next_entry(previous) != entry) {
    previous = get_next_entry(previous);
    if (previous.is_null()) return;
  }

  if (previous.is_false()) {
    first_entry_ = get_cdr(entry);
  } else {
    heap.store_cdr(previous, get_cdr(entry));
  }
  if (last_entry_ == entry) last_entry_ = previous;
  heap.store_cdr(entry, kFalse);
  uncount_entry();
}

size_t Mailbox::count_messages() const {
  size_t count = 0;
  for (Value entry = first_entry_; entry.is_pair(); entry = get_cdr(entry)) ++count;
  visit_taken([&](const Message& message) {
    if (message.kind == kBatch) {
      count += count_list_elements(message.get_graph());
      return;
    }
    count += message.kind == kEncodedMessagesKind ? count_encoded_values(message)
                                                  : message.kind != kListPrefix;
  });
  return count;
}

void Mailbox::set_entries(Value entries, size_t examined_bytes) {
  for (first_entry_ = entries; entries.is_pair(); entries = get_cdr(entries)) {
    last_entry_ = entries;
    examined_count_ += entries != first_entry_;
  }
  set_examined_bytes(examined_bytes);
  if (!entries.is_null()) clear();
}

void Mailbox::visit_messages(const Message* first, const Visitor& visit) {
  for (const Message* message = first; message != nullptr; message = message->next) {
    if (message->kind != kChargeKind) visit(*message);
  }
}

void Mailbox::clear() {
  while (has_taken()) {
    if (taken_->kind == kChargeKind) pop_charge();
    pop_taken();
  }
  first_entry_ = kNull;
  examined_count_ = 0;
  set_examined_bytes(0);
}

}  // namespace alate
