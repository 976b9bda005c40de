#include <functional>

#include "builtins/data/comparison.h"
#include "value/call_limits.h"
#include "value/symbol.h"

namespace alate {
namespace {

Value check_symbol(Value value) { return convert_argument<Symbol&>(value).get_value(); }

Value convert_symbol_to_string(Heap& heap, Symbol& symbol) {
  return heap.make_string(symbol.get_name());
}

Value convert_string_to_symbol(Heap& heap, const std::string& name) {
  heap.charge_fuel(16 + name.size());
  return intern_symbol(name);
}

Value append_symbols(RestArguments symbols) {
  std::string name;
  for (const Value symbol : symbols) {
    const std::string_view part = convert_argument<Symbol&>(symbol).get_name();
    check_temporary_size(name.size() + part.size(), "the symbol's name");
    name += part;
  }
  return intern_symbol(name);
}

Value generate_symbol(std::optional<Value> prefix) {
  if (!prefix) return Symbol::generate("g").get_value();
  if (is_symbol(*prefix)) return Symbol::generate(get_symbol_name(*prefix)).get_value();
  return Symbol::generate(convert_argument<std::string>(*prefix)).get_value();
}

constexpr Builtin kSymbolBuiltins[] = {
    {.signature = "(symbol? value)",
     .summary = "Returns #t if `value` is a symbol.",
     .entry = invoke_builtin<is_symbol>},
    {.signature = "(symbol=? symbol ...)",
     .summary = "Returns #t if the symbols are all the same.",
     .entry = invoke_builtin<compare_arguments<check_symbol, std::equal_to<>>>},
    {.signature = "(symbol->string symbol)",
     .summary = "Returns the name of `symbol`.",
     .entry = invoke_builtin<convert_symbol_to_string>},
    {.signature = "(string->symbol string)",
     .summary = "Returns the symbol whose name is `string`.",
     .entry = invoke_builtin<convert_string_to_symbol>},
    {.signature = "(symbol-append symbol ...)",
     .summary = "Returns the symbol whose name is the concatenation of the names.",
     .entry = invoke_builtin<append_symbols>},
    {.signature = "(gensym [prefix])",
     .summary = "Returns a symbol that differs from every other in the cluster. `prefix` is a "
                "string or symbol.",
     .entry = invoke_builtin<generate_symbol>},
};

const BuiltinTopic kTopic("Symbols", kSymbolBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
