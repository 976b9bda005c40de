#include <fmt/format.h>

#include "data/lists.h"
#include "data/number_text.h"
#include "data/numeric_vector_types.h"
#include "data/python/exchange.h"
#include "value/call_limits.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr size_t kMaxDimensionCount = 64;

class PythonReader {
 public:
  PythonReader(const PythonContext& context, ByteView input)
      : context_(context), heap_(context.heap), input_(input) {}

  Value read_list() {
    const VectorRef elements = read_sequence();
    return heap_.make_list(elements.get_slots());
  }

 private:
  uint64_t read_count() { return input_.read_fixed<uint64_t>(); }
  ByteView read_text() { return input_.read_raw(read_count()); }

  Value read_value() {
    check_cancellation();
    switch (input_.read_fixed<PythonTag>()) {
      case PythonTag::kFalse:
        return kFalse;
      case PythonTag::kTrue:
        return kTrue;
      case PythonTag::kInteger:
        return read_number<int64_t>();
      case PythonTag::kFloat:
        return read_number<double>();
      case PythonTag::kRational:
        return read_rational();
      case PythonTag::kString:
        return heap_.make_string(read_text());
      case PythonTag::kSymbol:
        return read_symbol();
      case PythonTag::kList:
        return read_list();
      case PythonTag::kHashTable:
        return read_hash_table();
      case PythonTag::kArray:
        return read_array();
      case PythonTag::kTable:
        return read_table();
      case PythonTag::kHandle:
        return read_handle();
      default:
        throw_decode_error("unknown tag");
    }
  }

  template <typename Number>
  Value read_number() {
    return box_element(heap_, input_.read_fixed<Number>());
  }

  Value read_rational() {
    const std::optional<Value> number = parse_number(heap_, read_text(), 16);
    if (!number) throw_decode_error("invalid number");
    return *number;
  }

  /// Decoding the name keeps out the bytes that mark a gensym.
  Value read_symbol() { return intern_symbol(encode_utf8(decode_utf8(read_text()))); }

  Value read_handle() {
    const Value value = context_.handles.find_value(heap_, read_number<uint64_t>());
    if (value == kAbsent) throw_decode_error("unknown handle");
    return value;
  }

  VectorRef tabulate_elements(size_t length, auto&& read_element) {
    const VectorRef vector = heap_.make_vector(length, kFalse);
    for (size_t index = 0; index < length; ++index) heap_.store_slot(vector, index, read_element());
    return vector;
  }

  VectorRef read_sequence() {
    const size_t length = read_count();
    if (length > input_.get_remaining().size()) throw_decode_error("input is truncated");
    const auto layout = input_.read_fixed<SequenceLayout>();
    if (layout == SequenceLayout::kValues || layout == SequenceLayout::kDictionary) {
      if (++depth_ > kMaxPythonDepth + 1) throw_decode_error("the nesting is too deep");
      const VectorRef elements = layout == SequenceLayout::kDictionary
                                     ? read_dictionary_elements(length)
                                     : tabulate_elements(length, [this] { return read_value(); });
      --depth_;
      return elements;
    }
    const VectorRef elements = read_packed_elements(layout, length);
    for (size_t missing_count = read_count(); missing_count > 0; --missing_count) {
      const size_t index = read_count();
      if (index >= length) throw_decode_error("the index of a missing element is too large");
      heap_.store_immediate(elements, index, kFalse);
    }
    return elements;
  }

  VectorRef read_dictionary_elements(size_t length) {
    const VectorRef entries = read_sequence();
    return tabulate_elements(length, [&]() -> Value {
      const auto index = input_.read_fixed<uint32_t>();
      if (index == UINT32_MAX) return kFalse;
      if (index >= entries.get_length() || !StringRef::matches(entries.load_slot(index)))
        throw_decode_error("an index selects no string of its dictionary");
      return heap_.make_string(get_text(StringRef(entries.load_slot(index))));
    });
  }

  VectorRef read_packed_elements(SequenceLayout layout, size_t length) {
    if (layout == SequenceLayout::kIntegers)
      return tabulate_elements(length, [this] { return read_number<int64_t>(); });
    if (layout == SequenceLayout::kFloats)
      return tabulate_elements(length, [this] { return read_number<double>(); });
    if (layout != SequenceLayout::kStrings) throw_decode_error("unknown layout");
    return tabulate_elements(length, [this, rest = read_text()]() mutable {
      const ByteView text = rest.substr(0, rest.find('\0'));
      rest.remove_prefix(std::min(rest.size(), text.size() + 1));
      return heap_.make_string(text);
    });
  }

  Value read_hash_table() {
    const VectorRef keys = read_sequence();
    const VectorRef values = read_sequence();
    if (keys.get_length() != values.get_length()) throw_decode_error("a key has no value");
    const HashTableRef table = HashTableRef::create(heap_, KeyEquivalence::kEqual);
    for (size_t index = 0; index < keys.get_length(); ++index) {
      table.store_value(heap_, keys.load_slot(index), values.load_slot(index));
      if (table.get_size() == index)
        throw SchemeError("two keys of a dict are equal in Scheme:", {keys.load_slot(index)});
    }
    return table;
  }

  Value read_table() {
    ListBuilder names(heap_);
    ListBuilder columns(heap_);
    std::optional<size_t> row_count;
    for (size_t column_count = read_count(); column_count > 0; --column_count) {
      names.append_element(read_symbol());
      const VectorRef column = read_sequence();
      if (row_count.value_or(column.get_length()) != column.get_length())
        throw_decode_error("the columns differ in length");
      row_count = column.get_length();
      columns.append_element(column);
    }
    return heap_.make_object(ObjectType::kRecord,
                             {context_.table_type, names.finish_list(), columns.finish_list()});
  }

  Value read_array() {
    size_t type_index = input_.read_byte();
    const size_t dimension_count = read_count();
    if (dimension_count == 0 || dimension_count > kMaxDimensionCount)
      throw_decode_error("invalid shape");
    std::vector<size_t> shape(dimension_count);
    std::ranges::generate(shape, [this] { return read_count(); });
    Value array = kFalse;
    const bool is_known_type = find_numeric_vector_type([&]<typename Array>() {
      if (type_index-- != 0) return false;
      array = read_subarray<Array>(shape);
      return true;
    });
    if (!is_known_type) throw_decode_error("unknown element type");
    return array;
  }

  template <typename Array>
  Value read_subarray(std::span<const size_t> shape) {
    if (shape.size() > 1)
      return tabulate_elements(shape[0], [&] { return read_subarray<Array>(shape.subspan(1)); });
    const auto array = heap_.allocate_array<Array>(shape[0]);
    const auto elements = std::as_writable_bytes(Heap::get_writable_elements(array));
    std::memcpy(elements.data(), input_.read_raw(elements.size()).data(), elements.size());
    return array;
  }

  const PythonContext& context_;
  Heap& heap_;
  ByteReader input_;
  size_t depth_ = 0;
};

}  // namespace

Value read_python_values(const PythonContext& context, ByteView input) {
  try {
    return PythonReader(context, input).read_list();
  } catch (const DecodeError& error) {
    throw SchemeError(fmt::format("malformed value from Python: {}", error.what()));
  }
}

}  // namespace alate
