#include "simd/code_generator.h"

#include <algorithm>

#include "simd/lane_loop.h"
#include "simd/uniform_emitter.h"
#include "simd/vector_emitter.h"

namespace alate::simd {
namespace {

using enum Opcode;
using enum Block::Kind;
using x86::rax;
using x86::rcx;

/// The size of a batch that needs no slots. It only bounds the lane offset.
constexpr int kUnbufferedLaneCount = 1 << 24;

/// Whether all varying steps are in one final lane loop, which uses no private memory, and the body
/// consumes no fuel.
bool is_unbuffered(const Schedule& schedule) {
  const Block& last = schedule.blocks.back();
  const auto uses_private_memory = [](const Step* step) { return is_private_access(step->opcode); };
  if (last.kind != kLaneLoop || std::ranges::any_of(last.fused_steps, uses_private_memory)) {
    return false;
  }
  for (const Block* block = &last - 1; block->kind != kLaneLoop; --block) {
    if (block->step->opcode == kBody) return true;
    if (block->step->is_varying || block->step->opcode == kEndLoop) break;
  }
  return false;
}

class CodeGenerator {
 public:
  explicit CodeGenerator(const Plan& plan) : code_(plan), uniforms_(code_) {}

  std::unique_ptr<MachineCode> generate_function() {
    const std::vector<Block>& blocks = code_.get_schedule().blocks;
    for (const Block& block : blocks) {
      if (block.kind == kUniform) {
        uniforms_.emit_block(block);
      } else if (block.kind == kControl) {
        emit_control(*block.step);
      } else {
        block.kind == kPrimitive ? code_.call_primitive(*block.step) : emit_lane_loop(code_, block);
      }
    }
    end_batch();
    return code_.finish_function();
  }

 private:
  asmjit::Label push_label() { return labels_.emplace_back(code_.newLabel()); }
  asmjit::Label pop_label() {
    asmjit::Label label = labels_.back();
    labels_.pop_back();
    return label;
  }

  void emit_control(const Step& step) {
    switch (step.opcode) {
      case kBody:
        return begin_batch();
      case kIf:
        return begin_if(step);
      case kEndIf:
        code_.bind(pop_label());
        return;
      case kWhile:
        return uniforms_.jump_unless(step.operands[0], labels_.rbegin()[1]);
      case kLoop:
        push_label();  // Of the exit.

        code_.align(asmjit::AlignMode::kCode, 16);
        code_.bind(push_label());
        return;
      default:
        return end_loop(step);
    }
  }

  void begin_batch() {
    code_.mov(kBeginRegister, address_invocation(offsetof(Invocation, begin)));
    code_.bind(push_label());
    code_.mov(rax, address_invocation(offsetof(Invocation, end)));
    code_.sub(rax, kBeginRegister);
    code_.jle(code_.get_exit(Outcome::kFinished));
    code_.mov(address_invocation(offsetof(Invocation, failed_iteration)), kBeginRegister);
    code_.mov(rcx, is_unbuffered(code_.get_schedule()) ? kUnbufferedLaneCount
                                                       : code_.get_plan().lane_count);
    code_.cmp(rax, rcx);
    code_.cmova(rax, rcx);
    code_.mov(address_frame(offsetof(Frame, lane_count)), rax);
    code_.imul(kBatchSizeRegister, rax, sizeof(uint64_t));
  }

  void end_batch() {
    code_.add(kBeginRegister, address_frame(offsetof(Frame, lane_count)));
    code_.mov(address_invocation(offsetof(Invocation, begin)), kBeginRegister);
    code_.cmp(kBeginRegister, address_invocation(offsetof(Invocation, end)));
    code_.jl(pop_label());
  }

  void clear_skipped_values(const Step& step) {
    for (const SkippedValue& skipped : step.skipped_values) {
      if (!skipped.is_varying) uniforms_.clear_value(skipped.value);
    }
    if (!step.skips_varying_values()) return;
    constexpr int kChunkSize = kChunkLaneCount * sizeof(uint64_t);
    const VectorEmitter vectors(code_, step.instruction_set);
    const asmjit::Label head = code_.newLabel();
    code_.vxorpd(x86::xmm0, x86::xmm0, x86::xmm0);
    code_.xor_(x86::eax, x86::eax);
    code_.bind(head);
    for (const SkippedValue& skipped : step.skipped_values) {
      for (int offset = 0; skipped.is_varying && offset < kChunkSize;
           offset += vectors.get_register_size()) {
        x86::Mem lanes = address_location(skipped).cloneAdjusted(offset);
        lanes.setIndex(rax);
        lanes.setSize(0);
        code_.vmovupd(lanes, vectors.get_register(0));
      }
    }
    code_.add(rax, kChunkSize);
    code_.cmp(rax, kBatchSizeRegister);
    code_.jb(head);
  }

  void begin_if(const Step& step) {
    const asmjit::Label end = push_label();
    if (step.skipped_values.empty()) return uniforms_.jump_unless(step.operands[0], end);
    uniforms_.jump_unless(step.operands[0], code_.defer_code([this, &step, end] {
      clear_skipped_values(step);
      code_.jmp(end);
    }));
  }

  void end_loop(const Step& step) {
    const asmjit::Label head = pop_label();
    const asmjit::Label done = pop_label();
    if (step.immediate == 0) {
      code_.j(uniforms_.test_mask(step.operands[0]), head);
    } else {
      uniforms_.jump_unless(step.operands[0], done);
      code_.sub(address_invocation(offsetof(Invocation, fuel)),
                static_cast<int32_t>(step.immediate));
      code_.jge(head);
      code_.jmp(code_.get_exit(Outcome::kAbandoned));
    }
    code_.bind(done);
  }

  Emitter code_;
  UniformEmitter uniforms_;
  std::vector<asmjit::Label> labels_;  // Of the batch loop and the open regions.
};

}  // namespace

std::unique_ptr<MachineCode> generate_code(const Plan& plan) {
  return CodeGenerator(plan).generate_function();
}

}  // namespace alate::simd
