// Conversion between JSON text and values, for lib/tables/data_files.scm.

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <nlohmann/json.hpp>

#include "builtins/data/nested_arrays.h"
#include "data/hash_table.h"
#include "data/number_text.h"
#include "value/call_limits.h"

namespace alate {
namespace {

using Json = nlohmann::json;

/// The symbol for `{}`. An empty alist is also an empty list, which is `[]`.
constexpr std::string_view kEmptyObjectName = "empty-object";

void check_depth(size_t depth) {
  constexpr size_t kMaxDepth = 500;
  if (depth > kMaxDepth) {
    throw SchemeError(ErrorKind::kLimit, fmt::format("the nesting depth exceeds {}", kMaxDepth));
  }
}

/// Builds values directly in the heap, so that the allocation limit applies.
class JsonReader final : public Json::json_sax_t {
 public:
  explicit JsonReader(Heap& heap) : heap_(heap) { open_container(); }
  Value get_result() { return get_car(close_container()); }

  bool null() override { return append_value(intern_symbol("null")); }
  bool boolean(bool value) override { return append_value(Value::from_boolean(value)); }
  bool number_integer(int64_t value) override { return append_value(box_element(heap_, value)); }
  bool number_unsigned(uint64_t value) override { return append_value(box_element(heap_, value)); }
  /// Also receives the integers that exceed 64 bits.
  bool number_float(double value, const std::string& text) override {
    const bool is_exact = text.find_first_of(".eE") == std::string::npos;
    return append_value(is_exact ? parse_number(heap_, text).value() : heap_.make_float(value));
  }
  bool string(std::string& text) override { return append_value(heap_.make_string(text)); }
  bool binary(Json::binary_t& /*bytes*/) override { return false; }
  bool key(std::string& text) override { return append_value(intern_symbol(text)); }
  bool start_array(size_t /*size*/) override { return open_container(); }
  bool start_object(size_t /*size*/) override { return open_container(); }

  bool end_array() override {
    return append_value(
        make_array_of_arguments<VectorRef>(heap_, get_list_elements(close_container())));
  }

  bool end_object() override {
    ListBuilder members(heap_);
    boost::unordered_flat_set<uint64_t> keys;
    for (Value rest = close_container(); rest.is_pair(); rest = get_cdr(get_cdr(rest))) {
      const Value name = get_car(rest);
      if (!keys.insert(name.get_bits()).second) throw SchemeError("duplicate key", {name});
      members.append_element(heap_.make_pair(name, get_car(get_cdr(rest))));
    }
    return append_value(keys.empty() ? intern_symbol(kEmptyObjectName) : members.finish_list());
  }

  bool parse_error(size_t /*offset*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    constexpr size_t kMaxMessageLength = 300;
    const std::string_view message = error.what();
    throw_error("{}", message.substr(message.find(' ') + 1, kMaxMessageLength));
  }

 private:
  bool append_value(Value value) {
    check_cancellation();
    containers_.back().append_element(value);
    return true;
  }

  bool open_container() {
    check_depth(containers_.size());
    containers_.emplace_back(heap_);
    return true;
  }

  Value close_container() {
    const Value elements = containers_.back().finish_list();
    containers_.pop_back();
    return elements;
  }

  Heap& heap_;
  std::deque<ListBuilder> containers_;
};

bool is_json_object(Value list) {
  bool has_only_members = !list.is_null();
  for (const Value entry : ListElements(list)) {
    has_only_members &= entry.is_pair() && is_symbol(get_car(entry));
  }
  return has_only_members;
}

class JsonWriter {
 public:
  explicit JsonWriter(Heap& heap) : heap_(heap) {}

  BytevectorRef encode_document(Value value) {
    write_element(value);
    text_.back() = '\n';
    heap_.charge_fuel(4 * text_.size());
    return heap_.make_bytevector(text_);
  }

 private:
  using KeySet = boost::unordered_flat_set<std::string>;

  /// Writes `value` and a comma.
  void write_element(Value value) {
    check_cancellation();
    check_temporary_size(text_.size(), "the JSON text");
    if (value.is_pair() || value.is_null()) {
      write_list(value);
    } else if (VectorRef::matches(value)) {
      write_array(VectorRef(value).get_slots());
    } else if (HashTableRef::matches(value)) {
      open_container('{');
      KeySet keys;
      HashTableRef(value).visit_entries(
          [&](Value key, Value entry) { write_member(key, entry, keys); });
      close_container('}');
    } else if (!visit_numeric_vector(value, [&](auto elements) { write_array(elements); })) {
      write_atom(value);
    }
    text_ += ',';
  }

  void write_list(Value list) {
    if (!is_json_object(list)) return write_array(ListElements(list));
    open_container('{');
    KeySet keys;
    for (const Value entry : ListElements(list)) write_member(get_car(entry), get_cdr(entry), keys);
    close_container('}');
  }

  template <typename Range>
  void write_array(const Range& elements) {
    open_container('[');
    for (const auto element : elements) write_element(box_element(heap_, element));
    close_container(']');
  }

  void write_member(Value key, Value value, KeySet& keys) {
    const size_t start = text_.size();
    write_string(key);
    if (!keys.insert(text_.substr(start)).second) throw SchemeError("duplicate key", {key});
    text_ += ':';
    write_element(value);
  }

  void write_string(Value value) {
    text_ += Json(is_symbol(value) ? std::string(get_symbol_name(value))
                                   : convert_argument<std::string>(value))
                 .dump();
  }

  void write_atom(Value value) {
    if (value.is_boolean()) {
      text_ += value.is_false() ? "false" : "true";
    } else if (is_symbol(value) && get_symbol_name(value) == "null") {
      text_ += "null";
    } else if (is_symbol(value) && get_symbol_name(value) == kEmptyObjectName) {
      text_ += "{}";
    } else if (is_symbol(value) || StringRef::matches(value)) {
      write_string(value);
    } else if (is_exact_integer(value)) {
      append_number(text_, value);
    } else if (is_number(value) && std::isfinite(convert_to_double(value))) {
      append_float(text_, convert_to_double(value));
    } else {
      throw_type_error("a value that JSON can represent", value);
    }
  }

  void open_container(char bracket) {
    check_depth(++depth_);
    text_ += bracket;
  }

  void close_container(char bracket) {
    --depth_;
    if (text_.back() == ',') text_.pop_back();
    text_ += bracket;
  }

  Heap& heap_;
  std::string text_;
  size_t depth_ = 0;
};

Value decode_json(Heap& heap, BytevectorRef bytes) {
  const std::string_view text = get_bytes(bytes);
  // The parser would treat a null byte as the end of the input.
  if (const size_t offset = text.find('\0'); offset != std::string_view::npos) {
    throw_error("parse error: a null byte at offset {}", offset);
  }
  JsonReader reader(heap);
  Json::sax_parse(text, &reader);
  heap.charge_fuel(4 * text.size());
  return reader.get_result();
}

BytevectorRef encode_json(Heap& heap, Value value) {
  return JsonWriter(heap).encode_document(value);
}

constexpr Builtin kJsonBuiltins[] = {
    {"(%read-json bytes)", "Parses UTF-8 JSON text.", invoke_builtin<decode_json>},
    {"(%write-json value)", "Returns a line of UTF-8 JSON text.", invoke_builtin<encode_json>},
};

const BuiltinTopic kTopic("Tables", kJsonBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
