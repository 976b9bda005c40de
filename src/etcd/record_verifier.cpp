#include "etcd/record_verifier.h"

#include "base/log.h"

namespace alate {

std::optional<bool> RecordVerifier::poll_result() {
  const bool is_corrupt = std::exchange(route_.has_returned_corrupt_record, false);
  if (is_intact_) return is_intact_;
  if (request_ == nullptr) {
    request_page("");
  } else if (is_corrupt) {
    log_error("catalog_files_damaged", {{"reason", "the checksum of a record does not match"}});
    reset_result();
    return is_intact_ = false;
  }
  route_.is_usable = true;
  reader_.send_requests();
  return std::nullopt;
}

void RecordVerifier::reset_result() {
  if (request_ != nullptr) std::exchange(request_, nullptr)->callback = nullptr;
  is_intact_.reset();
}

void RecordVerifier::request_page(std::string after_key) {
  const auto handle_page = [this](const CatalogResult& page) {
    if (page.has_more) return request_page(page.entries.back().key);
    is_intact_ = true;
  };
  request_ = std::make_shared<PendingRequest>(PendingRequest{
      .range = CatalogRange{.after_key = std::move(after_key)}, .callback = handle_page});
  reader_.add_request(request_);
}

}  // namespace alate
