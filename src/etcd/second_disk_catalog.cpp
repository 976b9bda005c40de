#include "etcd/second_disk_catalog.h"

#include "etcd/etcd_encoding.h"

namespace alate {
namespace {

using namespace std::chrono_literals;
using Kind = CatalogFailure::Kind;

/// Between the timeouts of the wrapped catalog and of the caller.
constexpr Duration kRequestTimeout = kCatalogTimeout - 150ms;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kMaxPollDelay = 50ms;

}  // namespace

SecondDiskCatalog::SecondDiskCatalog(Reactor& reactor, Catalog& catalog,
                                     StoreConnectFunction connect)
    : reactor_(reactor),
      catalog_(catalog),
      client_(reactor, [this, connect = std::move(connect)](const StreamConnectionPtr& connection) {
        connect(second_member_.value().store_id, connection);
      }) {}

void SecondDiskCatalog::commit_transaction(CatalogTransaction transaction, Callback callback) {
  if (!transaction.needs_second_disk)
    return catalog_.commit_transaction(std::move(transaction), std::move(callback));
  const bool has_writes = !transaction.writes.empty();
  const RequestPtr request = requests_.emplace_back(std::make_shared<Request>(Request{
      std::move(transaction), std::move(callback), Clock::now(), Step::kContact, has_writes}));
  // Without a quorum, the error of the wrapped catalog gives the cause.
  second_member_&& has_quorum_ ? schedule_poll({}) : start_commit(request);
}

void SecondDiskCatalog::start_commit(const RequestPtr& request) {
  request->step = Step::kCommit;
  catalog_.commit_transaction(std::move(request->transaction), [=, this](const auto& result) {
    if (request->step == Step::kDone) return;
    if (result.failure || !second_member_) return complete_request(*request, result);
    request->step = Step::kCopy;
    request->result = result;
    schedule_poll({});
  });
}

void SecondDiskCatalog::complete_request(Request& request, const CatalogResult& result) {
  request.step = Step::kDone;
  std::exchange(request.callback, nullptr)(result);
}

void SecondDiskCatalog::fail_request(Request& request, const std::string& reason) {
  const bool may_have_applied =
      request.has_writes && (request.step == Step::kCommit || request.result.is_committed);
  const std::string message = request.step == Step::kCommit
                                  ? "the catalog has no quorum or is overloaded"
                                  : describe_second_member(second_member_.value(), reason);
  complete_request(
      request, {CatalogFailure{may_have_applied ? Kind::kUnknown : Kind::kNotApplied, message}});
}

void SecondDiskCatalog::handle_status(const CatalogStatus& status) {
  const CatalogStatus::Member* const member = find_second_member(status.members);
  if (second_member_ && (member == nullptr || member->store_id != second_member_->store_id ||
                         member->is_up != second_member_->is_up)) {
    client_.close_connections();
  }
  const bool was_required = second_member_.has_value();
  second_member_ = member != nullptr ? std::optional(*member) : std::nullopt;
  has_quorum_ = status.has_quorum;
  if (was_required && !second_member_) advance_requests(UINT64_MAX, Instant::max());
  const Instant now = Clock::now();
  for (const RequestPtr& request : requests_) {
    if (now < request->start_time + kRequestTimeout) break;
    if (request->step != Step::kDone)
      fail_request(*request, "has not written it, as on a full or failed disk");
  }
  std::erase_if(requests_, [](const RequestPtr& request) { return request->step == Step::kDone; });
}

void SecondDiskCatalog::schedule_poll(Duration delay) {
  if (!std::exchange(is_polling_, true))
    reactor_.start_timer(delay, [this] { poll_second_member(); });
}

void SecondDiskCatalog::poll_second_member() {
  const Instant poll_time = Clock::now();
  const auto continue_polling = [this, poll_time] {
    is_polling_ = false;
    std::erase_if(requests_,
                  [](const RequestPtr& request) { return request->step == Step::kDone; });
    const auto newest = std::find_if(requests_.rbegin(), requests_.rend(), [](const auto& request) {
      return request->step != Step::kCommit;
    });
    if (newest == requests_.rend()) return;
    schedule_poll(std::clamp((poll_time - (*newest)->start_time) / 8, Duration(), kMaxPollDelay));
  };
  if (!second_member_) return continue_polling();
  if (second_member_->contact != CatalogStatus::Contact::kLive) {
    for (const RequestPtr& request : requests_) {
      if (request->step == Step::kContact || request->step == Step::kCopy)
        fail_request(*request, "is unreachable");
    }
    return continue_polling();
  }
  // Until a new learner is up, a recovery on its machine would use its former replica.
  if (!second_member_->is_up) return continue_polling();
  client_.send_request("Maintenance/Status", {}, kPollTimeout,
                       [=, this](const EtcdResponse& response) {
                         try {
                           if (response.error.empty())
                             advance_requests(read_response_revision(response.body), poll_time);
                         } catch (const DecodeError&) {
                           client_.close_connections();
                         }
                         continue_polling();
                       });
}

void SecondDiskCatalog::advance_requests(Revision revision, Instant poll_time) {
  for (const RequestPtr& request : requests_) {
    if (request->step == Step::kContact && request->start_time <= poll_time) {
      start_commit(request);
    } else if (request->step == Step::kCopy && request->result.revision <= revision) {
      complete_request(*request, request->result);
    }
  }
}

}  // namespace alate
