#include "node/components/blob_admission.h"

#include "cluster/membership/membership.h"
#include "codec/wire/blob_assembly.h"
#include "codec/wire/receipt_copy.h"
#include "node/node.h"
#include "process/accounting/memory_quota.h"

namespace alate {
namespace {

using enum BlobStore::Admission;

constexpr int kMaxDownloadCount = 32;
constexpr int64_t kSmallDownloadSize = 1 << 20;
constexpr std::chrono::seconds kMaxWaitTime{3};
/// Above this, downloads are spaced out, so that the tasks that consume them have room to run.
constexpr double kMaxUndelayedPressure = 0.6;
constexpr std::chrono::seconds kDelayedAdmissionInterval{1};

/// Each store of a receipt costs its sender no transfer, and leaves a copy that the sender pins
/// until its own is collected. After this many bytes of copies, the next one waits.
constexpr int64_t kMaxUncollectedCopySize = 64 << 20;

/// Charges a share for what an assembler allocates, which can be many times the blob's size.
class ChargedAssembler final : public BlobAssembler {
 public:
  ChargedAssembler(MemorySharePtr share, const ContentHash& hash, const BlobManifest& manifest,
                   std::shared_ptr<void> token)
      : share_(std::move(share)), token_(std::move(token)) {
    if (share_) share_->add_unverified_bytes(std::ssize(manifest.head));  // The blob keeps a copy.
    run_charged([&] { assembler_ = make_blob_assembler(hash, manifest); });
  }

  void write_chunk(size_t chunk_index, ByteView bytes) override {
    assembler_->write_chunk(chunk_index, bytes);
  }
  void read_chunk(size_t chunk_index, Bytes& output) const override {
    assembler_->read_chunk(chunk_index, output);
  }
  BlobPtr advance_completion(const Dependencies& dependencies) override {
    BlobPtr blob;
    run_charged([&] { blob = assembler_->advance_completion(dependencies); });
    return blob;
  }

 private:
  void run_charged(const std::function<void()>& allocate) {
    if (!share_) return allocate();
    const PayerScope scope(share_->get_payer());
    uncharged_shared_bytes = 0;
    allocate();
    share_->add_unverified_bytes(static_cast<int64_t>(uncharged_shared_bytes));
  }

  MemorySharePtr share_;  // Null for a blob from a server.
  std::shared_ptr<void> token_;
  std::unique_ptr<BlobAssembler> assembler_;
};

/// The pressure of `share` with `size` more bytes, if none of its recent allocations is garbage.
double compute_possible_pressure(const MemoryShare& share, int64_t size) {
  return 1 + static_cast<double>(size - share.get_unverified_headroom()) / share.get_limit();
}

/// How much the shared space may grow, with its garbage and what nobody is charged for.
int64_t get_shared_space_room() {
  return get_runtime().owners.get_budget()->max_bytes / 8 * 7 -
         static_cast<int64_t>(get_shared_space_usage().live_bytes);
}

}  // namespace

MemorySharePtr BlobAdmission::find_client_share(NodeId sender) {
  const Member* member = node_.get_membership().find_member(sender);
  if (member != nullptr && !member->is_client) return nullptr;
  return get_runtime().owners.obtain_share(sender);
}

void BlobAdmission::request_census() {
  if (std::exchange(is_census_requested_, true)) return;
  get_runtime().request_census([this] {
    is_census_requested_ = false;
    uncollected_copy_size_ = 0;
  });
}

BlobStore::Admission BlobAdmission::admit_blob(NodeId sender, const BlobManifest& manifest,
                                               Duration wait_time) {
  if (manifest.body_size == 0) return admit_pushed_blob(sender);
  const auto copy_size = static_cast<int64_t>(read_receipt_copy_size(manifest));
  const auto size = static_cast<int64_t>(manifest.get_size()) + copy_size;
  const MemorySharePtr share = find_client_share(sender);
  // A wait also makes the sender release its pins.
  if (copy_size > 0 && uncollected_copy_size_ >= kMaxUncollectedCopySize &&
      wait_time < kMaxWaitTime) {
    request_census();
    return kWait;
  }
  const BlobStore::Admission admission =
      share ? admit_large_blob(*share, size, wait_time) : admit_from_server(size, wait_time);
  if (admission == kAccept) uncollected_copy_size_ += copy_size;
  return admission;
}

BlobStore::Admission BlobAdmission::admit_pushed_blob(NodeId sender) {
  const MemorySharePtr share = find_client_share(sender);
  return share ? admit_small_blob(sender, *share) : kAccept;
}

BlobStore::Admission BlobAdmission::admit_from_server(int64_t size, Duration wait_time) {
  if (size > get_runtime().owners.get_budget()->max_bytes) return kRefuse;
  // Nobody is charged for a download from a server, or can refuse it, until it is complete.
  const bool is_full = size > get_shared_space_room();
  if (is_full || (download_token_.use_count() > kMaxDownloadCount && size > kSmallDownloadSize)) {
    if (is_full) request_census();
    if (std::min(wait_time, Clock::now() - last_server_admission_time_) < kMaxWaitTime)
      return kWait;
  }
  last_server_admission_time_ = Clock::now();
  return kAccept;
}

BlobStore::Admission BlobAdmission::admit_large_blob(MemoryShare& share, int64_t size,
                                                     Duration wait_time) {
  if (size > kTargetPressure * share.get_limit()) return kRefuse;
  if (const double pressure = compute_possible_pressure(share, size);
      pressure > kMaxUndelayedPressure) {
    request_census();
    const Duration interval = Clock::now() - share.last_admission_time;
    if (pressure > kTargetPressure)
      return std::min(wait_time, interval) < kMaxWaitTime ? kWait : kRefuse;
    if (interval < kDelayedAdmissionInterval) return kWait;
  }
  share.last_admission_time = Clock::now();
  return kAccept;
}

BlobStore::Admission BlobAdmission::admit_small_blob(NodeId sender, const MemoryShare& share) {
  if (compute_possible_pressure(share, 0) <= kMaxSpawnPressure ||
      share.get_retained_bytes() + share.get_unverified_bytes() < share.get_limit() / 4)
    return kAccept;
  request_census();
  const size_t limit = share.get_limit();
  if (share.get_retained_bytes() > 2 * limit) return kRefuse;
  flow_signal_ =
      share.get_retained_bytes() > limit ? SignalKind::kStopFlood : SignalKind::kThrottle;
  flow_signal_node_ = sender;
  return kAccept;
}

uint64_t BlobAdmission::get_pin_limit(NodeId sender) {
  const int64_t max_bytes = get_runtime().owners.get_budget()->max_bytes;
  if (get_shared_space_room() < max_bytes / 8) return 0;
  if (const Instant now = Clock::now(); now >= next_machine_read_time_) {
    next_machine_read_time_ = now + std::chrono::milliseconds(100);
    is_machine_full_ = read_machine_memory().get_storage_room() < 0;
  }
  if (is_machine_full_) return max_bytes / 64;
  const MemorySharePtr share = find_client_share(sender);
  return share ? share->get_limit() / 2 : max_bytes / 4;
}

std::unique_ptr<BlobAssembler> BlobAdmission::begin_blob(NodeId sender, const ContentHash& hash,
                                                         const BlobManifest& manifest) {
  const MemorySharePtr share = find_client_share(sender);
  return std::make_unique<ChargedAssembler>(
      share, hash, manifest, share || manifest.body_size == 0 ? nullptr : download_token_);
}

}  // namespace alate
