// Groups and matches the rows of tables by key columns, for lib/tables.

#include <boost/unordered/unordered_flat_map.hpp>

#include "builtins/data/array_operations.h"
#include "data/equality.h"
#include "data/hashing.h"
#include "data/printer.h"
#include "value/call_limits.h"
#include "value/symbol.h"

namespace alate {
namespace {

using IndexesRef = ArrayRef<ObjectType::kU32Vector, uint32_t>;
using KeyColumns = std::vector<std::span<const Value>>;
constexpr uint32_t kNoRow = UINT32_MAX;

KeyColumns convert_key_columns(PairRef list) {
  KeyColumns columns;
  for (const Value column : ListElements(list)) {
    const size_t size =
        columns.emplace_back(convert_argument<VectorRef>(column).get_slots()).size();
    if (size != columns[0].size() || size >= kNoRow) throw_error("invalid column length {}", size);
  }
  return columns;
}

/// Makes 7.0 the key 7, because pandas writes integers as floats if their column has a missing
/// value.
[[gnu::always_inline]] inline Value normalize_key(Value cell) {
  if (!is_float(cell)) return cell;
  const double number = convert_to_double(cell);
  const bool is_integral =
      std::abs(number) <= 0x1p53 && number == static_cast<double>(static_cast<int64_t>(number));
  return is_integral ? Value::from_fixnum(static_cast<int64_t>(number)) : cell;
}

bool is_missing_key(Value cell) {
  return cell.is_false() || (StringRef::matches(cell) && StringRef(cell).get_length() == 0) ||
         (is_float(cell) && std::isnan(convert_to_double(cell)));
}

/// Keys of different kinds are never equal, although they may denote the same, as 7203 and "7203"
/// or 1001/10 and 100.1 do. An integer of up to 53 bits is the same key whether it is exact or not.
enum KeyKind : uint8_t {
  kSmallInteger,
  kExactNumber,
  kFloat,
  kString,
  kSymbol,
  kOther,
  kKindCount
};

KeyKind classify_key(Value cell) {
  cell = normalize_key(cell);
  if (cell.is_fixnum() && std::abs(cell.get_fixnum()) <= int64_t{1} << 53) return kSmallInteger;
  if (is_number(cell)) return is_float(cell) ? kFloat : kExactNumber;
  return StringRef::matches(cell) ? kString : is_symbol(cell) ? kSymbol : kOther;
}

/// The first key of each KeyKind in `column`, or #f.
std::array<Value, kKindCount> find_keys_by_kind(std::span<const Value> column) {
  std::array<Value, kKindCount> keys;
  keys.fill(kFalse);
  for (const Value cell : column) {
    Value& key = keys[classify_key(cell)];
    if (key.is_false() && !is_missing_key(cell)) key = cell;
  }
  return keys;
}

/// Throws if a key of `left` and one of `right` are of kinds that cannot be compared.
void check_key_types(std::span<const Value> left, std::span<const Value> right, size_t key_index) {
  const auto left_keys = find_keys_by_kind(left);
  const auto right_keys = find_keys_by_kind(right);
  for (size_t left_kind = 0; left_kind < kKindCount; ++left_kind) {
    for (size_t right_kind = 0; right_kind < kKindCount; ++right_kind) {
      const auto [low_kind, high_kind] = std::minmax(left_kind, right_kind);
      if (left_keys[left_kind].is_false() || right_keys[right_kind].is_false() ||
          low_kind == high_kind || (low_kind == kSmallInteger && high_kind <= kFloat))
        continue;
      throw_error(
          "table-join: key column {} has different types: {} in the left table and {} in the "
          "right; give both columns one type, such as `string` in the column types of read-csv",
          key_index + 1, format_value(left_keys[left_kind], kBriefPrintOptions),
          format_value(right_keys[right_kind], kBriefPrintOptions));
    }
  }
}

[[gnu::always_inline]] inline uint64_t hash_cell(Value cell) {
  cell = normalize_key(cell);
  return !cell.is_pointer() || is_symbol(cell) ? cell.get_bits() : compute_equal_hash(cell);
}

[[gnu::always_inline]] inline bool are_cells_equal(Value left, Value right) {
  if (left == right) return true;
  if (StringRef::matches(left) && StringRef::matches(right))
    return get_raw_bytes(left) == get_raw_bytes(right);
  return is_equal(normalize_key(left), normalize_key(right));
}

struct RowKey {
  [[gnu::always_inline]] RowKey(const KeyColumns& key_columns, uint32_t row_index)
      : columns(&key_columns), row(row_index) {
    check_cancellation();
    for (const auto column : key_columns) {
      hash = fold_multiply(hash + hash_cell(column[row]));
    }
  }

  [[gnu::always_inline]] bool operator==(const RowKey& other) const {
    if (hash != other.hash || columns->size() != other.columns->size()) return false;
    for (size_t index = 0; index < columns->size(); ++index) {
      if (!are_cells_equal((*columns)[index][row], (*other.columns)[index][other.row]))
        return false;
    }
    return true;
  }
  friend size_t hash_value(const RowKey& key) { return key.hash; }

  bool has_missing_cell() const {
    return std::ranges::any_of(*columns,
                               [this](auto column) { return is_missing_key(column[row]); });
  }

  const KeyColumns* columns;
  uint32_t row;
  uint32_t hash = 0;
};

using RowMap = boost::unordered_flat_map<RowKey, uint32_t>;

[[gnu::always_inline]] inline uint32_t& find_or_insert_key(RowMap& map, const RowKey& key,
                                                           uint32_t initial_value) {
  if (map.size() == map.max_load()) {
    // A rehash holds the old array and one of twice its size.
    check_temporary_size(3 * map.bucket_count() * sizeof(RowMap::value_type), "the index of keys");
  }
  return map.try_emplace(key, initial_value).first->second;
}

/// If the keys are integers with few possible combinations, stores the number of each row's
/// combination in `codes`, and returns their count. Otherwise returns zero.
size_t encode_dense_keys(const KeyColumns& columns, std::span<uint32_t> codes) {
  const size_t max_count = std::min(2 * codes.size() + 64, kMinTemporaryLimit / sizeof(uint32_t));
  size_t code_count = 1;
  std::ranges::fill(codes, 0);
  for (const std::span<const Value> column : columns) {
    int64_t low = Value::kMaxFixnum, high = Value::kMinFixnum;
    for (const Value cell : column) {
      const Value key = normalize_key(cell);
      if (!key.is_fixnum()) return 0;
      low = std::min(low, key.get_fixnum());
      high = std::max(high, key.get_fixnum());
    }
    if (high < low || static_cast<size_t>(high - low) >= max_count / code_count) return 0;
    for (size_t row = 0; row < codes.size(); ++row)
      codes[row] += code_count * (normalize_key(column[row]).get_fixnum() - low);
    code_count *= high - low + 1;
  }
  return code_count;
}

/// Replaces each of `codes` with its group's index, and returns the first row of each group.
IndexesRef number_dense_groups(Heap& heap, std::span<uint32_t> codes, size_t code_count) {
  std::vector<uint32_t> group_indexes(code_count, kNoRow), first_rows;
  for (uint32_t row = 0; row < codes.size(); ++row) {
    uint32_t& group_index = group_indexes[codes[row]];
    if (group_index == kNoRow) {
      group_index = first_rows.size();
      first_rows.push_back(row);
    }
    codes[row] = group_index;
  }
  return build_array<IndexesRef>(heap, first_rows.size(),
                                 [&](uint32_t* output) { std::ranges::copy(first_rows, output); });
}

/// As number_dense_groups, for any keys.
[[gnu::flatten]] IndexesRef number_hashed_groups(Heap& heap, const KeyColumns& columns,
                                                 std::span<uint32_t> group_indexes) {
  RowMap groups;
  for (uint32_t row = 0; row < group_indexes.size(); ++row)
    group_indexes[row] = find_or_insert_key(groups, {columns, row}, groups.size());
  return build_array<IndexesRef>(heap, groups.size(), [&](uint32_t* output) {
    for (const auto& [key, group_index] : groups) output[group_index] = key.row;
  });
}

Value assign_group_indexes(Heap& heap, PairRef column_list) {
  const KeyColumns columns = convert_key_columns(column_list);
  const auto group_indexes = heap.allocate_array<IndexesRef>(columns[0].size());
  const std::span<uint32_t> codes = Heap::get_writable_elements(group_indexes);
  const size_t code_count = encode_dense_keys(columns, codes);
  const IndexesRef first_rows = code_count > 0 ? number_dense_groups(heap, codes, code_count)
                                               : number_hashed_groups(heap, columns, codes);
  heap.charge_fuel(8 * columns.size() * columns[0].size());
  return heap.make_pair(group_indexes, first_rows);
}

Value match_rows(Heap& heap, PairRef left_list, PairRef right_list, Value keeps_unmatched) {
  const KeyColumns left = convert_key_columns(left_list);
  const KeyColumns right = convert_key_columns(right_list);
  for (size_t index = 0; index < std::min(left.size(), right.size()); ++index)
    check_key_types(left[index], right[index], index);
  // The right rows of one key form a linked list, in ascending order.
  struct Link {
    uint32_t next_row;
    uint32_t list_length;
  };
  check_temporary_size(sizeof(Link) * right[0].size() + sizeof(uint32_t) * left[0].size(),
                       "the index of keys");
  std::vector<Link> links(right[0].size());
  RowMap first_rows;
  for (uint32_t row = links.size(); row-- > 0;) {
    const RowKey key(right, row);
    if (key.has_missing_cell()) continue;
    const uint32_t next_row = std::exchange(find_or_insert_key(first_rows, key, kNoRow), row);
    links[row] = {next_row, next_row == kNoRow ? 1 : links[next_row].list_length + 1};
  }
  std::vector<uint32_t> first_matches(left[0].size());
  const auto count_output_rows = [&](uint32_t match) -> size_t {
    return match == kNoRow ? !keeps_unmatched.is_false() : links[match].list_length;
  };
  size_t row_count = 0;
  for (uint32_t row = 0; row < first_matches.size(); ++row) {
    const auto entry = first_rows.find(RowKey(left, row));
    first_matches[row] = entry == first_rows.end() ? kNoRow : entry->second;
    row_count += count_output_rows(first_matches[row]);
  }
  const auto left_rows = heap.allocate_array<IndexesRef>(row_count);
  const auto right_rows = heap.allocate_array<IndexesRef>(row_count);
  uint32_t* left_output = Heap::get_writable_elements(left_rows).data();
  uint32_t* right_output = Heap::get_writable_elements(right_rows).data();
  for (uint32_t row = 0; row < first_matches.size(); ++row) {
    uint32_t match = first_matches[row];
    for (size_t count = count_output_rows(match); count > 0; --count) {
      *left_output++ = row;
      *right_output++ = match;
      if (count > 1) match = links[match].next_row;
    }
  }
  heap.charge_fuel(8 * left.size() * (first_matches.size() + links.size()) + row_count);
  return heap.make_pair(left_rows, right_rows);
}

VectorRef gather_cells(Heap& heap, VectorRef column, IndexesRef rows) {
  const std::span<const Value> cells = column.get_slots();
  return build_array<VectorRef>(heap, rows.get_length(), [&](Value* output) {
    for (const uint32_t row : rows.get_elements())
      *output++ = row < cells.size() ? cells[row] : kFalse;
  });
}

/// Calls `visit(start, array)` on copies of consecutive parts of `indexes`. A load may wait for the
/// address of each earlier store, so a scatter is faster if it loads several indexes at once.
void visit_batches(std::span<const uint32_t> indexes, auto visit) {
  std::array<uint32_t, 8> batch;
  size_t start = 0;
  for (; start + batch.size() <= indexes.size(); start += batch.size()) {
    std::copy_n(&indexes[start], batch.size(), batch.begin());
    visit(start, batch);
  }
  for (; start < indexes.size(); ++start) visit(start, std::array{indexes[start]});
}

VectorRef split_column(Heap& heap, VectorRef column, IndexesRef group_indexes, size_t group_count) {
  const std::span<const Value> cells = select_range(column, 0, group_indexes.get_length());
  const std::span<const uint32_t> indexes = group_indexes.get_elements();
  const auto sizes = Heap::get_writable_elements(heap.allocate_array<IndexesRef>(group_count));
  std::ranges::fill(sizes, 0);
  visit_batches(indexes, [&](size_t /*start*/, const auto& batch) {
#pragma GCC unroll 8
    for (const uint32_t index : batch) {
      if (index >= group_count) throw_index_error(index, group_count);
      ++sizes[index];
    }
  });
  check_temporary_size(group_count * sizeof(Value*), "the list of groups");
  std::vector<Value*> cursors(group_count);
  // Filling the groups loads their cache lines in order, which the scatter would not.
  for (size_t index = 0; index < group_count; ++index) {
    build_array<VectorRef>(heap, sizes[index], [&](Value* slots) {
      fill_elements(cursors[index] = slots, sizes[index], kFalse);
    });
  }
  visit_batches(indexes, [&]<size_t kSize>(size_t start, const std::array<uint32_t, kSize>& batch) {
    std::array<Value*, kSize> targets;
    std::array<Value, kSize> contents;
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kSize; ++offset) {
      targets[offset] = cursors[batch[offset]]++;
      contents[offset] = cells[start + offset];
    }
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kSize; ++offset) *targets[offset] = contents[offset];
  });
  heap.charge_fuel(cells.size());
  return build_array<VectorRef>(heap, group_count, [&](Value* groups) {
    for (size_t index = 0; index < group_count; ++index)
      groups[index] = Value::from_address(cursors[index] - sizes[index] - 1, Value::kObjectTag);
  });
}

constexpr Builtin kTableKeyBuiltins[] = {
    {.signature = "(%assign-group-indexes key-columns)",
     .summary = "Returns a pair of u32vectors: each row's group index, and each group's first row.",
     .entry = invoke_builtin<assign_group_indexes>},
    {.signature = "(%match-rows left-columns right-columns keeps-unmatched?)",
     .summary = "Returns a pair of u32vectors: the left and the right row indexes of a join.",
     .entry = invoke_builtin<match_rows>},
    {.signature = "(%gather-cells column row-indexes)",
     .summary = "Returns the cells at the u32vector `row-indexes`; #f for an index out of range.",
     .entry = invoke_builtin<gather_cells>},
    {.signature = "(%split-column column group-indexes group-count)",
     .summary = "Returns a vector with the vector of each group's cells.",
     .entry = invoke_builtin<split_column>},
};
const BuiltinTopic kTopic("Tables", kTableKeyBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
