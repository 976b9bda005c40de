// Reads arbitrary bytes as values from the Python package, and writes whatever was read.

#include "data/python/exchange.h"
#include "fuzz/fuzz_process.h"
#include "value/error.h"
#include "value/record_type.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace alate;
  static std::array<char, 1 << 20> output;
  Heap& heap = reset_fuzz_process().heap;
  heap.set_allocation_limit(output.size());
  const std::string field_names[] = {"names", "columns"};
  const PythonContext context{heap, RecordType::intern("", "table", field_names).get_value(),
                              HashTableRef::create(heap, KeyEquivalence::kEqv)};
  uint64_t next_handle = 0;
  try {
    write_python_value(context, read_python_values(context, {data, size}), output, next_handle);
  } catch (const SchemeError&) {
    return 0;
  }
  return 0;
}
