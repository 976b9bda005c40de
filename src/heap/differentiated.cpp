#include "heap/differentiated.h"

namespace alate {
namespace {

void set_object_type(Value* header_word, ObjectType type) {
  reinterpret_cast<ObjectType*>(header_word)[1] = type;
}

void restore_vector(Value vector) {
  set_object_type(vector.get_address(), ObjectType::kF64Vector);
  for (uint64_t& word : get_element_words(vector))
    word = std::bit_cast<uint64_t>(decode_element(word).value);
}

/// Returns the plain form of `value`. A float that needs a box keeps its own.
Value restore_value(Value value) {
  if (!value.is_object() || is_in_shared_space(value) || !is_differentiated(value)) return value;
  if (is_differentiated_vector(value)) {
    restore_vector(value);
    return value;
  }
  double& number = get_differentiated_float(value).number.value;
  number = canonicalize_nan(number);
  const Value immediate = Value::encode_float(number);
  if (immediate.is_immediate_float()) return immediate;
  Value* const words = value.get_address();
  words[0] = Header(ObjectType::kFloat, sizeof(double)).get_word();
  words[2] = words[3] = Value{};  // The remainder scans as a pair.
  return value;
}

void restore_slot(Value& slot) {
  if (const Value plain = restore_value(slot); plain != slot) slot = plain;
}

void restore_chunks(Chunk* chunk, const Chunk* end) {
  for (; chunk != end; chunk = chunk->next)
    scan_slots(chunk->get_begin(), chunk->get_end(), restore_slot);
}

}  // namespace

void mark_vector_differentiated(Heap& heap, Tape& tape, Value vector) {
  set_object_type(vector.get_address(), ObjectType::kDifferentiatedVector);
  if (!heap.is_young(vector) && tape.initial_young_epoch == heap.get_young_epoch())
    tape.old_vectors.push_back(vector);
}

void differentiate_vector(Heap& heap, F64VectorRef vector) {
  for (uint64_t& word : get_element_words(vector))
    word = encode_plain_element(std::bit_cast<double>(word));
  mark_vector_differentiated(heap, *heap.registers.tape, vector);
}

void Heap::install_tape(std::shared_ptr<Tape> tape) {
  SegmentUse& use = get_segment_use();
  tape->set_size_counter(&use.tape_size);
  registers.tape = tape.get();
  use.tape = std::move(tape);
}

void Heap::remove_tape(RootScanner& roots) {
  // With no collection since the tape was created, each differentiated float is young. Only the
  // slots that the next collection visits can then refer to one, however large the heap is.
  bool are_floats_young = registers.tape->initial_young_epoch == young_epoch_;
  const int64_t old_epoch = get_old_epoch();
  std::vector<Value*> remembered_slots;
  if (are_floats_young) remembered_slots = remembered_slots_;
  const std::vector<Chunk*> unscanned_chunks = unscanned_chunks_;
  Chunk* const last_chunk = old_->chunks_;
  Value* const last_end = last_chunk != nullptr ? last_chunk->get_end() : nullptr;
  const Chunk* const last_large_object = old_->large_objects_;
  collect(CollectionKind::kMinor, roots);
  are_floats_young &= old_epoch == get_old_epoch();

  collector_.replace_roots(roots, restore_value);
  if (overlay_ != nullptr) overlay_->visit_applied_values(restore_slot);
  restore_chunks(old_->chunks_, are_floats_young ? last_chunk : nullptr);
  restore_chunks(old_->large_objects_, are_floats_young ? last_large_object : nullptr);
  if (are_floats_young) {
    if (last_chunk != nullptr) scan_slots(last_end, last_chunk->get_end(), restore_slot);
    for (Value* slot : remembered_slots) restore_slot(*slot);
    for (Chunk* chunk : unscanned_chunks) restore_chunks(chunk, chunk->next);
    for (const Value vector : registers.tape->old_vectors) restore_value(vector);
  }
  registers.tape = nullptr;
  old_->segment_use_->tape.reset();
  old_->segment_use_->tape_size = 0;
}

}  // namespace alate
