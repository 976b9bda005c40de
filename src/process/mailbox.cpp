#include "process/mailbox.h"

namespace alate {
namespace {

/// The Message::kind of the first messages of a list. They let any thread build a `down` or `exit`
/// message around a reason that has already been copied.
constexpr uint8_t kListPrefix = 1;

}  // namespace

void Mailbox::push_list(std::span<const Value> prefix, MessagePtr last) {
  for (const Value element : prefix) {
    MessagePtr message = make_message(element);
    message->kind = kListPrefix;
    push_message(std::move(message));
  }
  push_message(std::move(last));
}

inline MessagePtr Mailbox::pop_taken() {
  taken_bytes_ -= taken_->get_size();
  return MessagePtr(std::exchange(taken_, taken_->next));
}

Value Mailbox::unpack_taken(Heap& heap) {
  if (taken_->kind != kListPrefix) [[likely]]
    return unpack_message(heap, *pop_taken());
  std::vector<Value> elements;
  while (taken_->kind == kListPrefix) elements.push_back(unpack_message(heap, *pop_taken()));
  elements.push_back(unpack_message(heap, *pop_taken()));
  return heap.make_list(elements);
}

Value Mailbox::append_entry(Heap& heap, Value message) {
  const Value entry = heap.make_pair(message, kNull);
  if (first_entry_.is_null()) {
    first_entry_ = entry;
  } else {
    heap.store_cdr(last_entry_, entry);
  }
  return last_entry_ = entry;
}

void Mailbox::remove_entry(Heap& heap, Value previous, Value entry) {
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
}

size_t Mailbox::count_messages() const {
  size_t count = 0;
  for (Value entry = first_entry_; entry.is_pair(); entry = get_cdr(entry)) ++count;
  visit_taken([&](const Message& message) { count += message.kind != kListPrefix; });
  return count;
}

void Mailbox::set_entries(Value entries) {
  for (first_entry_ = entries; entries.is_pair(); entries = get_cdr(entries)) last_entry_ = entries;
  if (!entries.is_null()) clear();
}

void Mailbox::visit_messages(const Message* first, const Visitor& visit) {
  for (const Message* message = first; message != nullptr; message = message->next) visit(*message);
}

void Mailbox::clear() {
  while (has_taken()) pop_taken();
  first_entry_ = kNull;
  last_entry_ = kFalse;
}

}  // namespace alate
