#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "data/lists.h"
#include "data/number_text.h"
#include "data/numeric_vector_types.h"
#include "data/printer.h"
#include "data/python/exchange.h"
#include "value/call_limits.h"
#include "value/utf8.h"

namespace alate {
namespace {

constexpr PrintOptions kHandlePrintOptions = {.max_depth = 4, .max_length = 8, .max_size = 120};

bool is_proper_list(Value value) {
  for (CycleDetector detector; value.is_pair(); value = get_cdr(value)) {
    if (detector.detect_cycle(value)) return false;
  }
  return value.is_null();
}

SequenceLayout select_element_layout(Value value) {
  if (value.is_fixnum() || (is_bignum(value) && convert_to_int64(value)))
    return SequenceLayout::kIntegers;
  if (is_float(value)) return SequenceLayout::kFloats;
  const bool is_text =
      StringRef::matches(value) && std::ranges::count(get_text(StringRef(value)), 0) == 0;
  return is_text ? SequenceLayout::kStrings : SequenceLayout::kValues;
}

SequenceLayout select_layout(std::span<const Value> elements, bool is_column) {
  std::optional<SequenceLayout> layout;
  for (const Value element : elements) {
    if (is_column && element.is_false()) continue;
    const SequenceLayout element_layout = select_element_layout(element);
    if (layout.value_or(element_layout) != element_layout) return SequenceLayout::kValues;
    layout = element_layout;
  }
  return layout.value_or(SequenceLayout::kValues);
}

class PythonWriter {
 public:
  PythonWriter(const PythonContext& context, std::span<char> output, uint64_t first_handle)
      : context_(context), output_(output), first_handle_(first_handle) {}

  size_t get_size() const { return size_; }
  const std::vector<Value>& get_handle_values() const { return handle_values_; }

  void write_value(Value value) {
    check_cancellation();
    if (try_write_atom(value) || try_write_array({&value, 1}, /*is_matrix=*/false)) return;
    if (ancestors_.size() < kMaxPythonDepth && std::ranges::count(ancestors_, value) == 0) {
      ancestors_.push_back(value);
      const bool is_written = try_write_container(value);
      ancestors_.pop_back();
      if (is_written) return;
    }
    write_fixed(PythonTag::kHandle);
    write_count(first_handle_ + handle_values_.size());
    write_text(format_value(value, kHandlePrintOptions));
    handle_values_.push_back(value);
  }

 private:
  void write_raw(ByteView bytes) {
    if (bytes.size() > output_.size() - size_) {
      throw SchemeError(ErrorKind::kLimit,
                        fmt::format("the result for Python exceeds {} bytes", output_.size()));
    }
    copy_bytes(bytes, output_.data() + size_);
    size_ += bytes.size();
  }
  void write_fixed(auto field) { write_raw(view_as_bytes(&field)); }
  void write_count(uint64_t count) { write_fixed(count); }
  void write_text(std::string_view text) {
    write_count(text.size());
    write_raw(text);
  }

  bool try_write_atom(Value value) {
    if (value.is_boolean()) {
      write_fixed(value.is_false() ? PythonTag::kFalse : PythonTag::kTrue);
    } else if (value == kUnspecified) {
      write_fixed(PythonTag::kUnspecified);
    } else if (value.is_fixnum()) {
      write_fixed(PythonTag::kInteger);
      write_fixed(value.get_fixnum());
    } else if (is_float(value)) {
      write_fixed(PythonTag::kFloat);
      write_fixed(get_float(value));
    } else if (is_exact_number(value)) {
      write_fixed(PythonTag::kRational);
      write_text(format_number(value, 16));
    } else if (StringRef::matches(value)) {
      write_fixed(PythonTag::kString);
      write_text(encode_utf8(StringRef(value)));
    } else if (is_symbol(value) && !Symbol::from_value(value).is_generated()) {
      write_fixed(PythonTag::kSymbol);
      write_text(get_symbol_name(value));
    } else {
      return false;
    }
    return true;
  }

  /// Writes numeric vectors of one type and length as a matrix, or else the only one of `rows`.
  bool try_write_array(std::span<const Value> rows, bool is_matrix) {
    uint8_t type_index = 0;
    return !rows.empty() && find_numeric_vector_type([&]<typename Array>() {
      const auto is_row = [&](Value row) {
        return Array::matches(row) && Array(row).get_length() == Array(rows[0]).get_length();
      };
      if (!std::ranges::all_of(rows, is_row)) {
        ++type_index;
        return false;
      }
      write_fixed(PythonTag::kArray);
      write_fixed(type_index);
      write_count(is_matrix ? 2 : 1);
      if (is_matrix) write_count(rows.size());
      write_count(Array(rows[0]).get_length());
      for (const Value row : rows) write_raw(get_raw_bytes(row));
      return true;
    });
  }

  void write_list(std::span<const Value> elements) {
    if (try_write_array(elements, /*is_matrix=*/true)) return;
    write_fixed(PythonTag::kList);
    write_sequence(elements);
  }

  bool try_write_container(Value value) {
    if (VectorRef::matches(value)) {
      write_list(VectorRef(value).get_slots());
    } else if (is_proper_list(value)) {
      write_list(get_list_elements(value));
    } else if (MultipleValuesRef::matches(value)) {
      write_fixed(PythonTag::kValues);
      write_sequence(MultipleValuesRef(value).get_slots());
    } else if (HashTableRef::matches(value)) {
      write_hash_table(HashTableRef(value));
    } else if (RecordRef::matches(value) && load_slot(value, 0) == context_.table_type) {
      write_table(get_list_elements(load_slot(value, 1)), get_list_elements(load_slot(value, 2)));
    } else {
      return false;
    }
    return true;
  }

  void write_hash_table(HashTableRef table) {
    std::vector<Value> keys;
    std::vector<Value> values;
    table.visit_entries([&](Value key, Value value) {
      keys.push_back(key);
      values.push_back(value);
    });
    write_fixed(PythonTag::kHashTable);
    write_sequence(keys);
    write_sequence(values);
  }

  void write_table(const std::vector<Value>& names, const std::vector<Value>& columns) {
    write_fixed(PythonTag::kTable);
    write_count(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      if (!is_symbol(names[index]) || index >= columns.size() ||
          !VectorRef::matches(columns[index]))
        throw SchemeError("the table is malformed");
      write_text(get_symbol_name(names[index]));
      const std::span<const Value> cells = VectorRef(columns[index]).get_slots();
      if (!try_write_dictionary(cells)) write_sequence(cells, /*is_column=*/true);
    }
  }

  /// Fails unless `cells` are strings or missing, and repeat enough. Python then creates an object
  /// for each distinct string only.
  bool try_write_dictionary(std::span<const Value> cells) {
    constexpr size_t kMinCellsPerEntry = 16;
    boost::unordered_flat_map<std::u32string_view, uint32_t, std::hash<std::u32string_view>>
        indexes;
    std::vector<Value> entries;
    std::vector<uint32_t> cell_indexes;
    for (const Value cell : cells) {
      check_cancellation();
      if (cell.is_false()) {
        cell_indexes.push_back(UINT32_MAX);
        continue;
      }
      if (!StringRef::matches(cell)) return false;
      const auto [entry, is_new] = indexes.try_emplace(get_text(StringRef(cell)), entries.size());
      if (is_new) entries.push_back(cell);
      if (entries.size() * kMinCellsPerEntry > cells.size()) return false;
      cell_indexes.push_back(entry->second);
    }
    if (entries.empty()) return false;
    write_count(cells.size());
    write_fixed(SequenceLayout::kDictionary);
    write_sequence(entries);
    write_raw(view_as_bytes(cell_indexes.data(), cell_indexes.size()));
    return true;
  }

  void write_sequence(std::span<const Value> elements, bool is_column = false) {
    const SequenceLayout layout = select_layout(elements, is_column);
    write_count(elements.size());
    write_fixed(layout);
    if (layout == SequenceLayout::kValues) {
      for (const Value element : elements) write_value(element);
      return;
    }
    if (layout == SequenceLayout::kStrings) {
      write_strings(elements);
    } else if (layout == SequenceLayout::kIntegers) {
      for (const Value element : elements)
        write_fixed(element.is_false() ? 0 : unbox_element<int64_t>(element));
    } else {
      for (const Value element : elements) write_fixed(element.is_false() ? 0 : get_float(element));
    }
    write_count(std::ranges::count(elements, kFalse));
    for (size_t index = 0; index < elements.size(); ++index) {
      if (elements[index].is_false()) write_count(index);
    }
  }

  void write_strings(std::span<const Value> elements) {
    std::string text;
    for (const Value element : elements) {
      if (!element.is_false()) text += encode_utf8(StringRef(element));
      text += '\0';
      check_temporary_size(text.size(), "the text for Python");
    }
    text.pop_back();
    write_text(text);
  }

  const PythonContext& context_;
  std::span<char> output_;
  size_t size_ = 0;
  uint64_t first_handle_;
  std::vector<Value> handle_values_;
  std::vector<Value> ancestors_;
};

}  // namespace

size_t write_python_value(const PythonContext& context, Value value, std::span<char> output,
                          uint64_t& next_handle) {
  PythonWriter writer(context, output, next_handle);
  writer.write_value(value);
  for (const Value handle_value : writer.get_handle_values()) {
    context.handles.store_value(context.heap, box_element(context.heap, next_handle++),
                                handle_value);
  }
  return writer.get_size();
}

}  // namespace alate
