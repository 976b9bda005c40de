// Reads data from arbitrary text. Whatever is read must print as text that reads back equal.

#include "base/check.h"
#include "compiler/syntax/reader.h"
#include "data/equality.h"
#include "data/printer.h"
#include "fuzz/fuzz_process.h"
#include "value/error.h"

namespace alate {
namespace {

std::optional<Value> read_datum(Heap& heap, std::string_view& text) {
  bool folds_case = false;
  return parse_port_datum(heap, text, true, folds_case);
}

void check_data(Heap& heap, std::string_view text) {
  for (;;) {
    std::optional<Value> datum;
    try {
      datum = read_datum(heap, text);
    } catch (const SchemeError&) {
      return;
    }
    if (!datum || *datum == kEof) return;
    const std::string printed = format_value(*datum, {.labels_shared = true});
    if (printed.find("#<") != std::string::npos) continue;  // #!eof prints as #<eof>.
    std::string_view printed_view = printed;
    ALATE_CHECK(is_equal(read_datum(heap, printed_view).value(), *datum));
  }
}

}  // namespace
}  // namespace alate

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  alate::check_data(alate::reset_fuzz_process().heap, {data, size});
  return 0;
}
