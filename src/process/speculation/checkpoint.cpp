#include "process/speculation/checkpoint.h"

#include "codec/flatten.h"
#include "heap/unlimited_allocation.h"
#include "process/messaging/mailbox.h"
#include "vm/machine.h"

namespace alate {

std::optional<Checkpoint> Checkpoint::capture_process(Machine& machine, const Mailbox& mailbox,
                                                      size_t max_bytes) {
  // Machine::import_state accepts no deeper stack.
  if (machine.get_stack().get_saved_word_count() >
      std::min(max_bytes / sizeof(Value), Stack::kCapacityWords))
    return std::nullopt;
  Heap& heap = machine.get_heap();
  const UnlimitedAllocation allocation(heap);
  const Value state = heap.make_pair(machine.export_state(), mailbox.get_heap_root());
  GraphCopy copy(make_send_policy(kMigrationOptions));
  copy.keep_local_state();
  copy.set_size_limit(max_bytes);
  const Value root = copy.add_root(state);
  copy.restore_source();
  heap.charge_fuel(copy.get_words().size());
  if (copy.has_exceeded_limit()) return std::nullopt;

  Checkpoint checkpoint;
  checkpoint.message_ = Message::create({root, copy.get_words()}, {});
  if (const SegmentUse* use = heap.find_segment_use()) {
    checkpoint.held_segments_ = use->held_segments;
    checkpoint.receipt_ids_ = use->receipt_ids;
    checkpoint.capture_ = use->capture;
  }
  return checkpoint;
}

void Checkpoint::restore_process(Machine& machine, Mailbox& mailbox) const {
  Heap& heap = machine.get_heap();
  // The checkpoint has the same tape, whose later edges are harmless.
  std::shared_ptr<Tape> tape = heap.registers.tape ? heap.find_segment_use()->tape : nullptr;
  machine.clear_fiber();
  if (tape) heap.install_tape(std::move(tape));
  if (!held_segments_.empty() || !receipt_ids_.empty() || !capture_.get_value().is_false()) {
    SegmentUse& use = heap.get_segment_use();
    use.held_segments = held_segments_;
    use.receipt_ids = receipt_ids_;
    use.capture = capture_;
  }
  const UnlimitedAllocation allocation(heap);
  const Value state = unpack_message(heap, *message_);
  mailbox.replace_heap_root(get_cdr(state));
  machine.import_state(get_car(state));
}

}  // namespace alate
