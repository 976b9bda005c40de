// Verifies arbitrary bytecode, and runs whatever is accepted, with a collection at every safepoint.

#include <fmt/format.h>

#include "base/bytes.h"
#include "bytecode/closure.h"
#include "codec/segments/freeze.h"
#include "fuzz/fuzz_process.h"
#include "value/record_type.h"
#include "value/symbol.h"
#include "vm/machine.h"

namespace alate {
namespace {

struct YieldingHost final : MachineHost {
  bool should_yield() override { return true; }
};

Value fail_process(CallContext& call, const Value* /*arguments*/, size_t /*count*/) noexcept {
  return call.fail(kFalse);
}

/// `raise` and the slow path of every primitive end the process.
void register_failing_builtins() {
  static std::deque<std::string> signatures = {"(raise)"};
  for (size_t opcode = 0; opcode < kOpcodeCount; ++opcode) {
    const std::string signature =
        fmt::format("({})", get_opcode_info(static_cast<Opcode>(opcode)).procedure);
    if (std::ranges::count(signatures, signature) == 0) signatures.push_back(signature);
  }
  static BuiltinTraits traits;
  static std::vector<Builtin> builtins;
  builtins.reserve(signatures.size());
  for (const std::string& signature : signatures) {
    builtins.push_back({signature, "", {fail_process, 0, BuiltinEntry::kUnlimited, true, &traits}});
  }
  static const BuiltinTopic topic("Fuzzing", builtins);
}

std::vector<Value> make_constants(Heap& heap) {
  const std::string field_names[] = {"left", "right"};
  const auto make_literal = [&](Value value) {
    return freeze_value(heap, value, SegmentKind::kLiteral);
  };
  return {kNull,
          kFalse,
          intern_symbol("name"),
          heap.make_float(1.5),
          RecordType::intern("fuzz", "branch", field_names).get_value(),
          make_literal(heap.make_pair(kTrue, kNull)),
          make_literal(heap.make_vector(2, kTrue))};
}

/// Operands are single bytes, so that most mutations stay near the valid ranges.
CodeDefinition read_definition(Heap& heap, ByteView bytes) {
  ByteReader reader(bytes);
  const uint8_t shape = reader.read_byte();
  CodeDefinition definition{.required_count = static_cast<uint16_t>(shape % 4),
                            .has_rest = (shape & 4) != 0,
                            .is_dispatcher = (shape & 8) != 0,
                            .register_count = reader.read_byte(),
                            .free_count = static_cast<uint16_t>(shape / 16 % 4),
                            .constants = make_constants(heap),
                            .global_names = {intern_symbol("global")}};
  while (!reader.is_at_end()) {
    const auto fields = reader.read_fixed<std::array<uint8_t, 4>>();
    definition.instructions.emplace_back(static_cast<Opcode>(fields[0]), fields[1], fields[2],
                                         static_cast<int8_t>(fields[3]));
  }
  return definition;
}

Value make_environment(Heap& heap, const Code& code) {
  std::vector<Value> slots = {code.get_value(), kFalse, kFalse,
                              kFalse,           kFalse, heap.make_vector(2, kNull)};
  for (const Code* child : code.get_definition().children) {
    slots.push_back(make_environment(heap, *child));
  }
  return heap.make_object(ObjectType::kEnvironment, slots);
}

void run_code(const Code& code) {
  static YieldingHost host;
  static Machine machine(host);
  Fiber fiber;
  machine.attach(fiber);
  Heap& heap = machine.get_heap();
  heap.set_allocation_limit(1 << 20);
  std::vector<Value> slots = {code.get_value(), make_environment(heap, code)};
  slots.resize(slots.size() + code.get_definition().free_count, Value::from_fixnum(1));
  const std::vector<Value> arguments(code.get_definition().required_count, Value::from_fixnum(2));
  machine.start(heap.make_object(ObjectType::kClosure, slots), heap.make_list(arguments));
  for (int count = 0; count < 2 && machine.run() == RunStatus::kYielded; ++count) {
    machine.collect(CollectionKind::kMajor);
    machine.detach();
    machine.attach(fiber);
  }
  machine.discard();
}

void check_bytecode(Heap& heap, ByteView input) {
  const Code* code = nullptr;
  try {
    ByteReader reader(input);
    const ByteView child_bytes = reader.read_bytes();
    CodeDefinition definition = read_definition(heap, reader.get_remaining());
    if (!child_bytes.empty()) {
      definition.children = {&Code::create(read_definition(heap, child_bytes))};
    }
    code = &Code::create(std::move(definition));
  } catch (const DecodeError&) {
    return;
  }
  run_code(*code);
}

}  // namespace
}  // namespace alate

extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  alate::register_failing_builtins();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  alate::check_bytecode(alate::reset_fuzz_process().heap, {data, size});
  return 0;
}
