#include "cluster/storage/retirement/dataset_retirer.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace alate {

class DatasetRetirer::Operation : public std::enable_shared_from_this<Operation> {
 public:
  Operation(DatasetRetirer& retirer, std::string prefix, std::string user)
      : retirer_(retirer),
        catalog_(retirer.context_.catalog),
        record_{std::move(prefix), std::move(user)} {}

  void start_operation(const CompletionCallback& on_done) {
    const CompletionCallback finish =
        [on_done, weak_self = weak_from_this()](std::optional<Failure> failure) {
          if (const auto self = weak_self.lock()) {
            self->is_done_ = true;
            if (failure) failure->kind = self->classify_failure(failure->kind);
          }
          on_done(failure);
        };
    on_done_ =
        retirer_.quorum_monitor_.guard_operation(FailureKind::kNodeDownUnknown, action_, finish);
    start_attempt();
  }

 private:
  using State = RetirementRecord::State;
  static constexpr size_t kMaxAttemptCount = 4;

  template <typename Method>
  auto bind_step(Method method) {
    return [method, self = shared_from_this()](const auto&... arguments) {
      if (!self->is_done_) (self.get()->*method)(arguments...);
    };
  }

  // A pending record is no effect, whether or not it has committed.
  FailureKind classify_failure(FailureKind kind) const {
    if (kind == FailureKind::kInvalidName) return kind;
    if (may_be_final_) return FailureKind::kNodeDownUnknown;
    return kind == FailureKind::kNodeDownUnknown ? FailureKind::kNodeDownNotApplied : kind;
  }

  void start_attempt() {
    CatalogTransaction read;
    add_retirement_conditions(read.conditions, record_.prefix + ')');
    catalog_.commit_transaction(std::move(read), bind_step(&Operation::handle_records));
  }

  void retry_attempt(const CatalogFailure& failure) {
    if (failure.kind == CatalogFailure::Kind::kNoSpace || ++failure_count_ == kMaxAttemptCount)
      return on_done_(make_catalog_failure(action_, failure));
    start_attempt();
  }

  /// Returns true after it has started another attempt or ended the operation. A conflict is no
  /// failure: either a concurrent retirement has advanced, or the pending record has been removed,
  /// which `pending_record_count_` limits.
  bool retry_unless_committed(const CatalogResult& result) {
    if (!result.failure && result.is_committed) return false;
    result.failure ? retry_attempt(*result.failure) : start_attempt();
    return true;
  }

  void refuse_operation(const std::string& reason) {
    on_done_(Failure{FailureKind::kInvalidName, "cannot " + action_ + ": " + reason});
  }

  void handle_records(const CatalogResult& result) {
    if (result.failure) return retry_attempt(*result.failure);
    record_.revision = kAbsentRevision;
    is_retired_ = false;
    is_fenced_ = false;
    for (const CatalogEntry& entry : result.entries) {
      if (!entry.exists()) continue;
      const std::optional<RetirementRecord> record = RetirementRecord::decode(entry);
      if (!record) return on_done_(make_unreadable_record_failure(record_.prefix + ')'));
      if (record->is_final() && record->user != record_.user)
        return refuse_operation("user " + record->user + " has retired " + record->prefix + ')');
      is_retired_ |= record->is_final();
      if (record->prefix != record_.prefix) continue;
      record_.revision = record->revision;
      record_.max_first_revision = std::max(record_.max_first_revision, record->max_first_revision);
      is_fenced_ = record->user == record_.user;
    }
    check_owners();
  }

  // Also before the record exists, so that a call that must fail delays no put.
  void check_owners() {
    has_name_ = false;
    refusal_.clear();
    const auto check_page = [this, self = shared_from_this()](const std::vector<CoveredName>& names,
                                                              const CatalogCompletion& on_checked) {
      for (const CoveredName& name : names) {
        has_name_ = true;
        record_.max_first_revision = std::max(record_.max_first_revision, name.first_revision);
        if (name.user == record_.user) continue;
        refusal_ = "user " + name.user.value_or("of a later release") + " has the name " +
                   name.key.substr(name.key.find('('));
        return on_checked(CatalogFailure());
      }
      on_checked(std::nullopt);
    };
    visit_covered_names(catalog_, record_.prefix, check_page, bind_step(&Operation::handle_owners));
  }

  void handle_owners(const std::optional<CatalogFailure>& failure) {
    if (failure && refusal_.empty()) return retry_attempt(*failure);
    if (!has_name_ && !is_retired_) refusal_ = "user " + record_.user + " has no name under it";
    if (!refusal_.empty()) {
      if (!is_fenced_ || is_retired_) return refuse_operation(refusal_);
      return catalog_.commit_transaction(record_.make_removal(),
                                         bind_step(&Operation::handle_removal));
    }
    if (is_fenced_) return commit_final_record();
    // A shorter prefix has been retired and swept.
    if (!has_name_) return on_done_(std::nullopt);
    if (++pending_record_count_ > kMaxAttemptCount) {
      return on_done_(make_catalog_failure(
          action_, {.message = "puts or retirements under the prefix keep intervening"}));
    }
    catalog_.commit_transaction(record_.make_update(State::kPending),
                                bind_step(&Operation::handle_pending_record));
  }

  // After a failure, a put or a store leader removes the record.
  void handle_removal(const CatalogResult& result) {
    if (result.failure || result.is_committed) return refuse_operation(refusal_);
    retry_unless_committed(result);  // A concurrent call may have made it final, and swept.
  }

  void handle_pending_record(const CatalogResult& result) {
    if (retry_unless_committed(result)) return;
    record_.revision = result.revision;
    is_fenced_ = true;
    is_enabled(Safeguard::kRetirementRecheck) ? check_owners() : commit_final_record();
  }

  void commit_final_record() {
    CatalogTransaction transaction = record_.make_update(State::kSweeping);
    transaction.needs_second_disk = true;
    may_be_final_ = true;
    retirer_.files_.commit_transaction(std::move(transaction),
                                       bind_step(&Operation::handle_final_record));
  }

  void handle_final_record(const CatalogResult& result) {
    if (retry_unless_committed(result)) return;
    record_.revision = result.revision;
    sweep_retired_names(catalog_, retirer_.locator_, retirer_.holder_, record_,
                        bind_step(&Operation::handle_sweep));
  }

  void handle_sweep(const std::optional<CatalogFailure>& failure) {
    failure ? retry_attempt(*failure) : on_done_(std::nullopt);
  }

  DatasetRetirer& retirer_;
  Catalog& catalog_;
  RetirementRecord record_;
  const std::string action_ = "retire the prefix " + record_.prefix + ')';
  CompletionCallback on_done_;
  size_t failure_count_ = 0;
  size_t pending_record_count_ = 0;
  std::string refusal_;
  bool is_retired_ = false;  // The user has a final record of this prefix or of a shorter one.
  bool is_fenced_ = false;   // The user has a record of this prefix, with `record_.revision`.
  bool has_name_ = false;
  bool may_be_final_ = false;
  bool is_done_ = false;
};

void DatasetRetirer::retire_prefix(const std::string& prefix, const std::string& user,
                                   const CompletionCallback& on_done) {
  std::make_shared<Operation>(*this, prefix, user)->start_operation(on_done);
}

}  // namespace alate
