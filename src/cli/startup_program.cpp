#include "cli/startup_program.h"

#include <thread>

#include "base/time.h"
#include "builtins/language/top_level.h"
#include "cli/repl.h"
#include "compiler/syntax/reader.h"
#include "compiler/syntax/source_files.h"
#include "node/components/startup_component.h"
#include "node/proxy/messages.h"
#include "value/mutator_scope.h"

namespace alate {
namespace {

constexpr Duration kMaxStartupWait = std::chrono::seconds(5);

/// The text of the program `path` and of all that it imports, includes and loads. The paths do not
/// count, so the program may move to another directory.
Bytes read_program_sources(StartupComponent& startup, const std::string& path) {
  const SourceBundle bundle;
  const SourceRecorder recorder;
  try {
    const MutatorScope scope;
    const ScratchHeap scratch;
    expand_program_file(scratch.get_heap(), path);
  } catch (const SchemeError&) {  // NOLINT(bugprone-empty-catch): the evaluation reports it.
  }
  Bytes texts;
  ByteWriter writer(texts);
  for (const auto& [name, text] : bundle.texts) writer.write_bytes(text);
  startup.set_program_sources(recorder.hashes);
  return texts;
}

}  // namespace

StartupProgram::StartupProgram(Node& server, const std::string& path)
    : path_(path),
      text_(read_source_text(path)),
      evaluator_(server, {path}),
      startup_(server.get_component<StartupComponent>()) {
  request_ = EvaluationRequest{.arena = std::make_shared<Arena>(), .is_program = true};
  request_->forms = Reader(*request_->arena, text_, {intern_file_name(path), 1, 1}).read_all_data();
  sources_ = read_program_sources(startup_, path);
}

bool StartupProgram::await_start() {
  Instant deadline = Clock::now() + kMaxStartupWait;
  while (!has_ended_ && Clock::now() < deadline) {
    if (is_waiting() && try_start()) deadline = Clock::now() + kMaxStartupWait;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    if (!report_failure()) continue;
    startup_.kill_program();
    return false;
  }
  return true;
}

bool StartupProgram::try_start() {
  const auto start = startup_.try_prepare_program(sources_);
  if (!start) return false;
  if (!start->scope) request_->forms = {};
  evaluator_.start_evaluation(*std::exchange(request_, std::nullopt), start->scope.value_or(0));
  return true;
}

bool StartupProgram::report_failure() {
  const std::optional<EvaluationResult> result = evaluator_.take_pending_result();
  if (!result) return false;
  has_ended_ = true;
  if (result->status != EvaluationResult::Status::kFailed) startup_.record_program_end();
  print_result(*result, {path_, text_});
  return result->status == EvaluationResult::Status::kFailed;
}

}  // namespace alate
