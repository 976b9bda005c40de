// Tests the passes of src/compiler against their printed output. They need the built-ins.

#include <gmock/gmock.h>

#include "compiler/codegen/code_generator.h"
#include "compiler/expander/expander.h"
#include "compiler/passes/optimizer.h"
#include "compiler/syntax/reader.h"
#include "compiler/top_level/libraries.h"

namespace alate {
namespace {

using testing::HasSubstr;
using testing::Not;

class CompilerTest : public testing::Test {
 protected:
  std::string optimize_source(std::string_view source) {
    return format_expression(expand_and_optimize(source));
  }

  std::string disassemble_source(std::string_view source) {
    return disassemble_code(*generate_code(expand_and_optimize(source), CodeOrigin::kProgram).code);
  }

 private:
  const Expression& expand_and_optimize(std::string_view source) {
    const Syntax& form = *Reader(*arena_, source, {}).read_datum();
    Expression* expression = Expander(*arena_, scope_).expand_expression(form);
    // Each free name stands for a defined procedure that stores no argument.
    visit_expressions(*expression, [](Expression& part) {
      if (part.global) part.global->parameter_uses.callee_kind = CalleeKind::kKnown;
    });
    return *optimize_expression(*arena_, expression);
  }

  std::shared_ptr<Arena> arena_ = std::make_shared<Arena>();
  LibraryRegistry libraries_;
  TopLevelScope scope_{libraries_, "", true};
};

TEST_F(CompilerTest, PropagatesCopiesAndConstants) {
  EXPECT_EQ(
      optimize_source("(lambda (x) (let* ((y x) (z 1) (unused y)) (if (not z) 0 (+ y z y))))"),
      "(lambda (x) (+ (+ x 1) x))");
}

TEST_F(CompilerTest, InlinesAProcedureThatIsCalledOnce) {
  EXPECT_EQ(optimize_source("(lambda (x) (define (double y) (* y 2)) (f (double x)))"),
            "(lambda (x) (f (* x 2)))");
}

TEST_F(CompilerTest, CreatesNoClosureForLoopsAndJoinPoints) {
  for (const char* body :
       {"(+ 1 (let loop ((n x)) (if (f n) (loop (- n 1)) n)))",
        "(match x ((a 1) a) (((or 2 3) b ...) b))", "(let-values (((a b) (f))) (+ a b))",
        "(for-each (lambda (item) (f item x)) x)", "(fold + 0 x)"}) {
    EXPECT_THAT(disassemble_source("(lambda (x) " + std::string(body) + ")"),
                Not(HasSubstr("MakeClosure")))
        << body;
  }
}

TEST_F(CompilerTest, CreatesACellOnlyIfItCanBeCaptured) {
  EXPECT_EQ(optimize_source("(lambda (x) (set! x (+ x 1)) (f x))"),
            "(lambda (x) (begin (set! x (+ x 1)) (f x)))");
  EXPECT_THAT(optimize_source("(lambda (x) (f) (set! x 1) x)"), HasSubstr("%make-variable"));
  EXPECT_THAT(optimize_source("(lambda (x) (lambda () (set! x 1)))"), HasSubstr("%make-variable"));
  EXPECT_THAT(optimize_source("(letrec* ((x (f (lambda () x)))) x)"),
              Not(HasSubstr("%make-variable")));
}

TEST_F(CompilerTest, RecognizesAtomicUpdates) {
  for (const char* source : {"(set! x (- 1 x 2))", "(set-box! b (cons 1 (unbox b)))"}) {
    EXPECT_THAT(optimize_source(source), HasSubstr("%cell-combine!"));
  }
  for (const char* source :
       {"(set! x (+ x x))", "(set! x (/ x 2))", "(set-box! b (+ (unbox b) (unbox b)))",
        "(let ((+ list)) (set! x (+ x 1)))"}) {
    EXPECT_THAT(optimize_source(source), Not(HasSubstr("%cell-combine!")));
  }
  // Two expressions may name one box.
  EXPECT_THAT(optimize_source("(set-box! b (+ 1 (unbox c)))"),
              HasSubstr("(if (eq? operand operand) (%cell-combine!"));
}

TEST_F(CompilerTest, UpdatesLoopVariablesInTheirRegisters) {
  EXPECT_EQ(disassemble_source("(lambda (n) (do ((sum 0 (+ sum i)) (i 0 (+ i 1))) ((= i n) sum)))"),
            "LoadInteger r2 0\n"
            "LoadInteger r3 0\n"
            "Loop\n"
            "NumberEqual r4 r3 r1\n"
            "JumpIfFalse r4 1\n"
            "Return r2\n"
            "Add r2 r2 r3\n"
            "AddInteger r3 r3 1\n"
            "Jump -7\n");
}

}  // namespace
}  // namespace alate
