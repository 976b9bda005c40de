// The procedures that the expansion of define-record-type calls.

#include "data/errors.h"
#include "data/lists.h"
#include "value/identity.h"
#include "value/record_type.h"
#include "value/symbol.h"
#include "vm/invoke_builtin.h"

namespace alate {
namespace {

Value make_record_type(Symbol& name, Value fields) {
  std::vector<std::string> field_names;
  for (const Value field : ListElements(fields)) {
    field_names.emplace_back(convert_argument<Symbol&>(field).get_name());
  }
  const GlobalId id = generate_global_id();
  const std::string scope = fmt::format("{:x}.{:x}", id.node, id.serial);
  return RecordType::intern(scope, name.get_name(), field_names).get_value();
}

Value make_record(Heap& heap, RecordType& type, RestArguments fields) {
  if (fields.size() != type.get_field_names().size()) throw_error("wrong number of record fields");
  const Value record = heap.allocate_object(ObjectType::kRecord, 1 + fields.size());
  initialize_slot(record, 0, type.get_value());
  for (size_t index = 0; index < fields.size(); ++index)
    initialize_slot(record, 1 + index, fields[index]);
  return record;
}

bool is_record_of_exact_type(Value value, RecordType& type) {
  return RecordRef::matches(value) && load_slot(value, 0) == type.get_value();
}

bool is_record_of_type(Value value, RecordType& type) {
  if (!RecordRef::matches(value)) return false;
  const Value actual_type = load_slot(value, 0);
  return is_record_type_accepted(actual_type, type.get_value()) ||
         actual_type == type.get_unqualified_type();
}

std::string describe_record_type(const RecordType& type) {
  const std::string_view scope = ByteReader(type.get_key()).read_bytes();
  return fmt::format("{}{} with the fields ({})", type.get_name(),
                     scope.starts_with('(') ? fmt::format(" of the library {}", scope) : "",
                     fmt::join(type.get_field_names(), " "));
}

void raise_record_type_error(Symbol& procedure, RecordType& expected, Value actual) {
  const RecordType* actual_type =
      RecordRef::matches(actual) ? &RecordType::from_value(load_slot(actual, 0)) : nullptr;
  if (actual_type && actual_type->get_name() == expected.get_name()) {
    throw_error("{}: expected a record of type {}, but got one of another version, {}",
                procedure.get_name(), describe_record_type(expected),
                describe_record_type(*actual_type));
  }
  throw SchemeError(fmt::format("{}: expected a record of type {}, but got", procedure.get_name(),
                                expected.get_name()),
                    {actual});
}

constexpr Builtin kRecordBuiltins[] = {
    {"(%make-record-type name fields)", "", invoke_builtin<make_record_type>},
    {"(%make-record type field ...)", "", invoke_builtin<make_record>},
    {"(%record? value type)", "", invoke_builtin<is_record_of_type>},
    {"(%unqualified-record? value type)", "As `%record?`, but only for exactly `type`.",
     invoke_builtin<is_record_of_exact_type>},
    {"(%raise-record-type-error procedure type value)", "",
     invoke_builtin<raise_record_type_error>},
};

const BuiltinTopic kTopic("Syntax", kRecordBuiltins, BuiltinEffect::kComputes);

}  // namespace
}  // namespace alate
