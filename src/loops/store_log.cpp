#include "loops/store_log.h"

#include "data/arithmetic.h"
#include "vm/instruction_semantics.h"

namespace alate::loops::store_log {

void replay_entries(Heap& heap, const uint64_t* words, size_t stride, size_t word_count) {
  for (size_t offset = 0; offset < word_count * stride; offset += kEntryWords * stride) {
    const Value object = Value::from_bits(words[offset]);
    const uint64_t flags = words[offset + stride];
    const size_t index = flags >> kFlagBitCount;
    const Value old_content = load_slot(object, index);
    auto number = std::bit_cast<double>(words[offset + 2 * stride]);
    if ((flags & kTaggedFlag) != 0) {
      if ((flags & kAddsFlag) != 0) number += convert_to_double(old_content);
      heap.store_slot(object, index, make_float_unchecked(heap, number));
    } else {
      if ((flags & kAddsFlag) != 0) number += std::bit_cast<double>(old_content);
      initialize_slot(object, index, std::bit_cast<Value>(number));
    }
  }
}

}  // namespace alate::loops::store_log
