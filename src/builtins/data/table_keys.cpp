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
Value normalize_key(Value cell) {
  if (!is_float(cell)) return cell;
  const double number = convert_to_double(cell);
  const bool is_integral = std::abs(number) <= 0x1p53 && number == std::trunc(number);
  return is_integral ? Value::from_fixnum(static_cast<int64_t>(number)) : cell;
}

bool is_missing_key(Value cell) {
  return cell.is_false() || (StringRef::matches(cell) && StringRef(cell).get_length() == 0) ||
         (is_float(cell) && std::isnan(convert_to_double(cell)));
}

/// The first key of a column that is a number, a string, a symbol and anything else, or #f.
using KeysByType = std::array<Value, 4>;

KeysByType find_keys_by_type(std::span<const Value> column) {
  KeysByType keys{kFalse, kFalse, kFalse, kFalse};
  for (const Value cell : column) {
    Value& key = keys[is_number(cell) ? 0 : StringRef::matches(cell) ? 1 : is_symbol(cell) ? 2 : 3];
    if (key.is_false() && !is_missing_key(cell)) key = cell;
  }
  return keys;
}

/// Returns a key of `keys` whose type is not in `other_keys`, or #f.
Value find_unmatched_type(const KeysByType& keys, const KeysByType& other_keys) {
  for (size_t type = 0; type < keys.size(); ++type) {
    if (!keys[type].is_false() && other_keys[type].is_false()) return keys[type];
  }
  return kFalse;
}

/// Throws if each column has a type of key that the other lacks, as 7203 and "7203" are.
void check_key_types(std::span<const Value> left, std::span<const Value> right, size_t key_index) {
  const KeysByType left_keys = find_keys_by_type(left);
  const KeysByType right_keys = find_keys_by_type(right);
  const Value left_key = find_unmatched_type(left_keys, right_keys);
  const Value right_key = find_unmatched_type(right_keys, left_keys);
  if (left_key.is_false() || right_key.is_false()) return;
  throw_error(
      "table-join: key column {} has different types: {} in the left table and {} in the right; "
      "give both columns one type, such as `string` in the column types of read-csv",
      key_index + 1, format_value(left_key, kBriefPrintOptions),
      format_value(right_key, kBriefPrintOptions));
}

struct RowKey {
  RowKey(const KeyColumns& key_columns, uint32_t row_index)
      : columns(&key_columns), row(row_index) {
    check_cancellation();
    for (const auto column : key_columns) {
      hash = fold_multiply(hash + compute_equal_hash(normalize_key(column[row])));
    }
  }

  bool operator==(const RowKey& other) const {
    return hash == other.hash &&
           std::ranges::equal(*columns, *other.columns, [&](auto left, auto right) {
             return is_equal(normalize_key(left[row]), normalize_key(right[other.row]));
           });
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

uint32_t& find_or_insert_key(RowMap& map, const RowKey& key, uint32_t initial_value) {
  if (map.size() == map.max_load()) {
    // A rehash holds the old array and one of twice its size.
    check_temporary_size(3 * map.bucket_count() * sizeof(RowMap::value_type), "the index of keys");
  }
  return map.try_emplace(key, initial_value).first->second;
}

Value assign_group_indexes(Heap& heap, PairRef column_list) {
  const KeyColumns columns = convert_key_columns(column_list);
  RowMap groups;
  const auto group_indexes =
      build_array<IndexesRef>(heap, columns[0].size(), [&](uint32_t* output) {
        for (uint32_t row = 0; row < columns[0].size(); ++row) {
          output[row] = find_or_insert_key(groups, {columns, row}, groups.size());
        }
      });
  const auto first_rows = build_array<IndexesRef>(heap, groups.size(), [&](uint32_t* output) {
    for (const auto& [key, group_index] : groups) output[group_index] = key.row;
  });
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

VectorRef split_column(Heap& heap, VectorRef column, IndexesRef group_indexes, size_t group_count) {
  const std::span<const Value> cells = select_range(column, 0, group_indexes.get_length());
  const std::span<const uint32_t> indexes = group_indexes.get_elements();
  const auto sizes = Heap::get_writable_elements(heap.allocate_array<IndexesRef>(group_count));
  std::ranges::fill(sizes, 0);
  for (const uint32_t index : indexes) {
    if (index >= group_count) throw_index_error(index, group_count);
    ++sizes[index];
  }
  return build_array<VectorRef>(heap, group_count, [&](Value* groups) {
    for (size_t index = 0; index < group_count; ++index) {
      groups[index] = heap.make_vector(sizes[index], kFalse);
    }
    for (size_t row = cells.size(); row-- > 0;) {
      initialize_slot(groups[indexes[row]], --sizes[indexes[row]], cells[row]);
    }
    heap.charge_fuel(cells.size());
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
