#include "heap/segment.h"

#include <algorithm>

namespace alate {

void relocate_objects(std::span<const Value> source, Value* destination) {
  for (size_t index = 0; index < source.size();) {
    const Value word = source[index];
    if (word.is_header() && !Header(word).has_slots()) {
      const size_t word_count = Header(word).get_word_count();
      std::copy_n(&source[index], word_count, destination + index);
      index += word_count;
    } else {
      destination[index++] = relocate_value(word, source, destination);
    }
  }
}

}  // namespace alate
