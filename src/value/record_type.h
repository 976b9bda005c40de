#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "value/node_object.h"

namespace alate {

/// A record type, interned per node by scope, name and field names. Immutable.
class RecordType final : public TypedNodeObject<RecordType, ObjectType::kRecordType> {
 public:
  static constexpr std::string_view kTypeName = "a record type";

  /// `scope` is the library of a top-level type, or bytes that are unique to a local one.
  static RecordType& intern(std::string_view scope, std::string_view name,
                            std::span<const std::string> field_names);
  /// Returns the scope of a top-level type of `library` whose name a macro has introduced.
  static std::string qualify_scope(std::string_view library, std::string_view qualifier);
  /// Interns the type whose get_key() is `key` on any node. Throws DecodeError if it is malformed.
  static RecordType& intern_key(ByteView key);

  ~RecordType() override;
  void trace() const override { mark_if_collecting(unqualified_type_); }
  std::string describe() const override;
  size_t get_memory_size() const override {
    return NodeObject::get_memory_size() + 2 * key_.size() + std::span(field_names_).size_bytes();
  }

  ByteView get_key() const { return key_; }
  std::string_view get_name() const { return name_; }
  std::span<const std::string> get_field_names() const { return field_names_; }
  /// The same type without the qualifier of its scope, or #f. Version 0.2.0 used that in its place,
  /// in the records and the code that it stored.
  Value get_unqualified_type() const { return unqualified_type_; }
  bool is_qualified_form_of(const RecordType& other) const {
    return unqualified_type_ == other.get_value();
  }
  /// Whether this node has had a qualified form of this type.
  bool has_qualified_form() const { return has_qualified_form_; }

 private:
  friend struct RecordTypeLayout;

  RecordType(ByteView key, std::string_view name, std::vector<std::string> field_names,
             Value unqualified_type)
      : key_(key),
        name_(name),
        field_names_(std::move(field_names)),
        field_count_(field_names_.size()),
        unqualified_type_(unqualified_type) {}

  Bytes key_;
  std::string name_;
  std::vector<std::string> field_names_;
  size_t field_count_;      // Read by native code.
  Value unqualified_type_;  // Likewise.
  std::atomic<bool> has_qualified_form_ = false;
};

/// Implements Opcode::kIsRecord for a record of `actual_type`.
inline bool is_record_type_accepted(Value actual_type, Value expected_type) {
  return actual_type == expected_type ||
         RecordType::from_value(actual_type).get_unqualified_type() == expected_type;
}

}  // namespace alate
