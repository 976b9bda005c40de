#include "codec/sums/partial_sum.h"

#include <numeric>

#include "codec/sums/sum_tree.h"
#include "codec/wire/wire.h"
#include "data/hash_table.h"
#include "data/lists.h"
#include "value/call_limits.h"

namespace alate {
namespace {

using Kind = SumTree::Kind;
using KeyEncoder = std::function<Bytes(Value)>;

// The first byte of a part.
constexpr char kTreeTag = 'T';   ///< The encoding of a SumTree follows.
constexpr char kValueTag = 'V';  ///< (task index . result) follows, since a key has dependencies.

constexpr SendOptions kSendOptions = {.moves_large_graphs = false};

/// Writes the encoding of a SumTree with one term.
class SummandEncoder {
 public:
  SummandEncoder(Heap& heap, size_t task_index, KeyEncoder encode_key)
      : heap_(heap), task_index_(task_index), encode_key_(std::move(encode_key)) {}

  void append_encoding(Value value, Bytes& output) {
    write_value(value, 0);
    ByteWriter writer(output);
    sums_.write(writer);
    output += shape_;
    heap_.charge_fuel(sums_.get_size());
  }

 private:
  void write_value(Value value, size_t depth) {
    if (depth > SumTree::kMaxDepth)
      throw SchemeError("a task's result is circular or nested too deeply to be added");
    if (value == Value::from_fixnum(0)) {
      writer_.write_fixed(Kind::kZero);
    } else if (is_number(value)) {
      writer_.write_byte(static_cast<uint8_t>(is_float(value) ? Kind::kInexact : Kind::kExact));
      sums_.append_number(value);
    } else if (F64VectorRef::matches(value)) {
      write_header(Kind::kF64Vector, F64VectorRef(value).get_length());
      sums_.append_floats(F64VectorRef(value).get_elements());
    } else if (VectorRef::matches(value)) {
      write_header(Kind::kVector, VectorRef(value).get_length());
      for (const Value element : VectorRef(value).get_slots()) write_value(element, depth + 1);
    } else if (value.is_pair() || value.is_null()) {
      write_header(Kind::kList, get_list_length(value));
      for (const Value element : ListElements(value)) write_value(element, depth + 1);
    } else if (HashTableRef::matches(value)) {
      write_table(HashTableRef(value), depth);
    } else {
      throw_type_error(
          "a result that can be added: a number, list, vector, f64vector or hash table", value);
    }
  }

  void write_header(Kind kind, size_t length) {
    check_temporary_size(shape_.size() + sizeof(double) * (sums_.get_size() + length), "a sum");
    writer_.write_fixed(kind);
    writer_.write_varint(length);
  }

  void write_table(HashTableRef table, size_t depth) {
    write_header(Kind::kTable, table.get_size());
    write_key(heap_.make_list({Value::from_fixnum(static_cast<int>(table.get_equivalence())),
                               table.get_equivalence_procedure(), table.get_hash_procedure()}),
              0);
    for (size_t entry = 0; entry < table.get_entry_limit(); ++entry) {
      if (!table.has_entry(entry)) continue;
      write_key(table.get_entry_key(entry), entry);
      write_value(table.get_entry_value(entry), depth + 1);
    }
  }

  void write_key(Value key, size_t position) {
    SumTree::Key{encode_key_(key), {task_index_, position}}.write(writer_);
  }

  Heap& heap_;
  size_t task_index_;
  KeyEncoder encode_key_;
  ExactSums sums_;
  Bytes shape_;
  ByteWriter writer_{shape_};
};

/// Adds parts in a heap. Keys that are `equal?` may have different encodings, so each key in its
/// tree is an index into `keys_`.
class SumBuilder {
 public:
  explicit SumBuilder(Heap& heap)
      : heap_(heap), key_indexes_(HashTableRef::create(heap, KeyEquivalence::kEqual)) {}

  void add_part(const Payload& part) {
    ByteReader reader(part.bytes);
    if (reader.read_byte() == kTreeTag) {
      return tree_.add_encoded_sum(reader.get_remaining(), [&](ByteView key) {
        const auto [entry, is_new] = translated_keys_.try_emplace(key);
        if (is_new) entry->second = intern_key(decode_value(heap_, key));
        return entry->second;
      });
    }
    const Value summand =
        decode_value(heap_, Payload{Bytes(reader.get_remaining()), part.dependencies});
    const size_t task_index = check_pair(summand).get_car().get_fixnum();
    add_value(get_cdr(summand), task_index);
  }

  void add_value(Value value, size_t task_index) {
    if (try_add_floats(value)) return;
    Bytes encoding;
    SummandEncoder(heap_, task_index, [&](Value key) {
      return intern_key(key);
    }).append_encoding(value, encoding);
    tree_.add_encoded_sum(encoding, [](ByteView key) { return Bytes(key); });
  }

  void add_term(Value term) {
    const PairRef pair = check_pair(term);
    if (!VectorRef::matches(pair.get_car()) || !BytevectorRef::matches(pair.get_cdr()))
      throw_decode_error("a term of a sum is malformed");
    const auto keys = VectorRef(pair.get_car()).get_slots();
    const auto encoding = BytevectorRef(pair.get_cdr()).get_elements();
    tree_.add_encoded_sum(view_as_bytes(encoding.data(), encoding.size()), [&](ByteView key) {
      const size_t index = ByteReader(key).read_fixed<Value>().get_fixnum();
      if (index >= keys.size()) throw_decode_error("a term of a sum has an unknown key");
      return intern_key(keys[index]);
    });
  }

  Value build_result() {
    const Value sum = build_value(tree_.get_root());
    return heap_.make_pair(sum, heap_.make_list(custom_tables_));
  }

  Value build_root_term() { return build_term(tree_.get_root()); }

 private:
  bool try_add_floats(Value value) {
    constexpr int64_t kMaxExactDouble = int64_t{1} << 53;
    if (F64VectorRef::matches(value)) {
      heap_.charge_fuel(F64VectorRef(value).get_length());
      return tree_.try_add_floats(Kind::kF64Vector, F64VectorRef(value).get_elements());
    }
    if (is_float(value)) return tree_.try_add_floats(Kind::kInexact, std::array{get_float(value)});
    if (!value.is_fixnum() || std::abs(value.get_fixnum()) > kMaxExactDouble) return false;
    return value.get_fixnum() == 0 ||
           tree_.try_add_floats(Kind::kExact, std::array{static_cast<double>(value.get_fixnum())});
  }

  static PairRef check_pair(Value value) {
    if (!value.is_pair()) throw_decode_error("a part of a sum is malformed");
    return PairRef(value);
  }

  Bytes intern_key(Value key) {
    Value index = key_indexes_.find_value(heap_, key);
    if (index == kAbsent) {
      key_indexes_.store_value(heap_, key, index = Value::from_fixnum(std::ssize(keys_)));
      keys_.push_back(key);
    }
    return Bytes(view_as_bytes(&index));
  }

  Value get_key(const SumTree::Key& key) const {
    return keys_[ByteReader(key.bytes).read_fixed<Value>().get_fixnum()];
  }

  Value build_value(const SumTree::Node& node) {
    const ExactSums& sums = tree_.get_sums();
    if (node.kind == Kind::kZero) return Value::from_fixnum(0);
    if (node.kind == Kind::kExact) return sums.get_exact_sum(heap_, node.sum_index);
    if (node.kind == Kind::kInexact) return heap_.make_float(sums.round_sum(node.sum_index));
    if (node.kind == Kind::kTable) return build_table(node);
    if (node.kind == Kind::kF64Vector) {
      const auto vector = heap_.allocate_array<F64VectorRef>(node.sum_count);
      size_t index = node.sum_index;
      for (double& element : Heap::get_writable_elements(vector)) element = sums.round_sum(index++);
      return vector;
    }
    std::vector<Value> elements;
    elements.reserve(node.children.size());
    for (const SumTree::Node& child : node.children) elements.push_back(build_value(child));
    return node.kind == Kind::kList ? heap_.make_list(elements)
                                    : heap_.make_object(ObjectType::kVector, elements);
  }

  /// A term is (vector of `keys_` . encoding).
  Value build_term(const SumTree::Node& node) {
    if (key_vector_.is_false()) key_vector_ = heap_.make_object(ObjectType::kVector, keys_);
    return heap_.make_pair(key_vector_, heap_.make_bytevector(tree_.encode_subtree(node)));
  }

  HashTableRef create_table(Value description) {
    const std::vector<Value> fields = get_list_elements(description);
    if (fields.size() != 3) throw_decode_error("a hash table in a sum is malformed");
    return HashTableRef::create(heap_, static_cast<KeyEquivalence>(fields[0].get_fixnum()),
                                fields[1], fields[2]);
  }

  Value build_table(const SumTree::Node& node) {
    const HashTableRef table = create_table(get_key(node.table->equivalence));
    const bool is_custom = table.get_equivalence() == KeyEquivalence::kCustom;
    if (is_custom) custom_tables_.push_back(table);
    std::vector<size_t> indexes(node.children.size());
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::sort(indexes, {},
                      [&](size_t index) { return node.table->keys[index].occurrence; });
    for (const size_t index : indexes) {
      const Value key = get_key(node.table->keys[index]);
      if (is_custom) {
        table.append_entry(heap_, 0, key, build_term(node.children[index]));
      } else {
        table.store_value(heap_, key, build_value(node.children[index]));
      }
    }
    return table;
  }

  Heap& heap_;
  SumTree tree_;
  std::vector<Value> keys_;
  Value key_vector_ = kFalse;
  HashTableRef key_indexes_;
  boost::unordered_flat_map<ByteView, Bytes> translated_keys_;
  std::vector<Value> custom_tables_;
};

}  // namespace

Payload encode_summand(Heap& heap, Value value, size_t task_index) {
  bool has_dependencies = false;
  Payload part{.bytes = {kTreeTag}};
  SummandEncoder(heap, task_index, [&](Value key) {
    Payload encoded_key = encode_value(heap, key, kSendOptions);
    has_dependencies |= !encoded_key.dependencies.is_empty();
    return std::move(encoded_key.bytes);
  }).append_encoding(value, part.bytes);
  if (!has_dependencies) return part;
  part = encode_value(heap, heap.make_pair(Value::from_fixnum(task_index), value), kSendOptions);
  part.bytes.insert(0, 1, kValueTag);
  return part;
}

std::optional<Bytes> merge_sums(std::span<const ByteView> parts) {
  try {
    SumTree tree;
    for (const ByteView part : parts) {
      if (!part.starts_with(kTreeTag)) return std::nullopt;
      tree.add_encoded_sum(part.substr(1), [](ByteView key) { return Bytes(key); });
    }
    return kTreeTag + tree.encode();
  } catch (const SchemeError&) {
    return std::nullopt;
  } catch (const DecodeError&) {
    return std::nullopt;
  }
}

Value finish_sum(Heap& heap, std::span<const Payload> parts) {
  SumBuilder builder(heap);
  for (const Payload& part : parts) builder.add_part(part);
  return builder.build_result();
}

Value finish_sum_of_terms(Heap& heap, Value terms) {
  SumBuilder builder(heap);
  for (const Value term : ListElements(terms)) builder.add_term(term);
  return builder.build_result();
}

Value make_sum_term(Heap& heap, Value terms, VectorRef values) {
  SumBuilder builder(heap);
  for (const Value term : ListElements(terms)) builder.add_term(term);
  for (const Value value : values.get_slots()) builder.add_value(value, 0);
  return builder.build_root_term();
}

}  // namespace alate
