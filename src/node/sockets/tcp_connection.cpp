#include "node/sockets/tcp_connection.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <condition_variable>
#include <map>
#include <set>
#include <thread>

#include "base/background_thread.h"

namespace alate {
namespace {

using namespace std::chrono_literals;

constexpr size_t kBufferSize = 4096;
constexpr size_t kMaxLossCount = 16;
constexpr Duration kSendDelay = 5ms;
constexpr Duration kMaxRetryDelay = 250ms;
constexpr Duration kPeerTimeout = 2min;
/// The callback of an abandoned request keeps its port alive for this long, and a waiting process
/// checks the timeouts this often. A node may have thousands of idle sockets.
constexpr Duration kWaitTimeout = 10s;

template <typename Option>
void set_option(const FileDescriptor& socket, int level, int name, Option value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof(value));
}

}  // namespace

/// Lists the connections, and calls advance_delivery on one thread. Its lock follows theirs.
class TcpConnection::Sender {
 public:
  static Sender& get_instance() {
    static auto* const instance = new Sender;
    return *instance;
  }

  void add_connection(TcpConnection& connection) {
    const std::lock_guard lock(mutex_);
    if (!has_thread_) start_background_thread("alate-sockets", [this] { run_thread(); });
    has_thread_ = true;
    connections_.insert(&connection);
  }

  void remove_connection(TcpConnection& connection) {
    const std::lock_guard lock(mutex_);
    connections_.erase(&connection);
  }

  std::vector<std::shared_ptr<TcpConnection>> list_connections() {
    std::vector<std::shared_ptr<TcpConnection>> connections;
    const std::lock_guard lock(mutex_);
    connections.reserve(connections_.size());
    for (TcpConnection* connection : connections_) {
      if (auto owner = connection->weak_from_this().lock()) connections.push_back(std::move(owner));
    }
    return connections;
  }

  void record_loss(std::string message) {
    const std::lock_guard lock(mutex_);
    if (losses_.size() < kMaxLossCount) losses_.push_back(std::move(message));
  }

  std::vector<std::string> take_losses() {
    const std::lock_guard lock(mutex_);
    return std::exchange(losses_, {});
  }

  void schedule_connection(std::shared_ptr<TcpConnection> connection, Instant due_time) {
    const std::lock_guard lock(mutex_);
    const auto entry = schedule_.emplace(due_time, std::move(connection));
    if (entry == schedule_.begin()) schedule_changed_.notify_one();
  }

 private:
  [[noreturn]] void run_thread() {
    for (;;) {
      const auto [due_time, connection] = take_due_connection();
      const std::lock_guard lock(connection->mutex_);
      if (connection->due_time_ == due_time) connection->advance_delivery();
    }
  }

  std::pair<Instant, std::shared_ptr<TcpConnection>> take_due_connection() {
    for (std::unique_lock lock(mutex_);;) {
      schedule_changed_.wait(lock, [this] { return !schedule_.empty(); });
      const Instant due_time = schedule_.begin()->first;
      if (Clock::now() >= due_time)
        return {due_time, std::move(schedule_.extract(schedule_.begin()).mapped())};
      schedule_changed_.wait_until(lock, due_time);
    }
  }

  std::mutex mutex_;
  std::condition_variable schedule_changed_;
  std::set<TcpConnection*> connections_;
  std::multimap<Instant, std::shared_ptr<TcpConnection>> schedule_;
  std::vector<std::string> losses_;
  bool has_thread_ = false;
};

std::shared_ptr<TcpConnection> TcpConnection::create(ReservedSocket socket,
                                                     std::string_view peer_name) {
  auto connection = std::make_shared<TcpConnection>(std::move(socket), peer_name);
  Sender::get_instance().add_connection(*connection);
  return connection;
}

TcpConnection::TcpConnection(ReservedSocket socket, std::string_view peer_name)
    : peer_name_(peer_name), socket_(std::move(socket)) {
  set_option(socket_.descriptor, IPPROTO_TCP, TCP_NODELAY, 1);  // `buffer_` combines writes.
  // These detect a vanished peer after kPeerTimeout while no output is in transit.
  set_option(socket_.descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_.descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(socket_.descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(socket_.descriptor, IPPROTO_TCP, TCP_KEEPCNT, 6);
}

TcpConnection::~TcpConnection() {
  Sender::get_instance().remove_connection(*this);
  socket_.share->charge_memory(-charged_size_);
}

bool TcpConnection::is_readable() {
  const std::lock_guard lock(mutex_);
  if (is_exiting_) return false;
  pollfd request{.fd = socket_.descriptor.get(), .events = POLLIN};
  if (input_error_ != 0 || ::poll(&request, 1, 0) > 0) return true;
  if (const Instant now = Clock::now(); now >= next_peer_check_time_) {
    next_peer_check_time_ = now + kWaitTimeout / 2;
    if (has_peer_vanished()) abort_after_timeout();
  }
  return input_error_ != 0;
}

ssize_t TcpConnection::read_bytes(std::span<char> bytes) {
  const std::lock_guard lock(mutex_);
  if (is_exiting_) return -EAGAIN;
  const ssize_t size = ::recv(socket_.descriptor.get(), bytes.data(), bytes.size(), 0);
  if (size > 0) return size;
  if (size < 0 && errno != EAGAIN && errno != EINTR && input_error_ == 0) input_error_ = errno;
  // The kernel reports an error to one system call, and the end of the input to later ones.
  return input_error_ != 0 ? -record_result(input_error_) : size == 0 ? 0 : -EAGAIN;
}

void TcpConnection::close_input() {
  const std::lock_guard lock(mutex_);
  end_descriptor_waits(socket_.descriptor.get(), Readiness::kReadable);
  is_input_open_ = false;
  advance_delivery();
}

int TcpConnection::prepare_append() {
  const std::lock_guard lock(mutex_);
  if (is_exiting_) return EAGAIN;
  return record_result(get_unsent_size() < kBufferSize ? output_error_ : send_buffer());
}

int TcpConnection::append_output(ByteView bytes) {
  const std::lock_guard lock(mutex_);
  if (bytes.size() >= kBufferSize && send_buffer() == 0) send_bytes(bytes);
  if (output_error_ != 0 || bytes.empty()) return record_result(output_error_);
  const bool was_empty = get_unsent_size() == 0;
  buffer_.erase(0, std::exchange(offset_, 0));
  buffer_ += bytes;
  update_charge();
  if (was_empty) {
    progress_time_ = Clock::now();
    schedule_delivery();
  }
  return 0;
}

int TcpConnection::flush_output() {
  const std::lock_guard lock(mutex_);
  return record_result(send_buffer());
}

bool TcpConnection::prepare_close() {
  const std::lock_guard lock(mutex_);
  return send_buffer() != EAGAIN || has_stalled();
}

int TcpConnection::close_output() {
  const std::lock_guard lock(mutex_);
  end_descriptor_waits(socket_.descriptor.get(), Readiness::kWritable);
  output_state_ = OutputState::kClosed;
  // It raises any error of this call, so that is no loss to report.
  const bool was_error_raised = std::exchange(is_error_raised_, true);
  advance_delivery();
  is_error_raised_ = was_error_raised;
  return record_result(output_error_);
}

void TcpConnection::drop_output() {
  const std::lock_guard lock(mutex_);
  end_descriptor_waits(socket_.descriptor.get(), Readiness::kWritable);
  if (output_state_ == OutputState::kOpen) output_state_ = OutputState::kDropped;
  advance_delivery();
}

void TcpConnection::call_when_readable(std::function<void()> callback) {
  call_when_ready(Readiness::kReadable, std::move(callback));
}

void TcpConnection::call_when_writable(std::function<void()> callback) {
  call_when_ready(Readiness::kWritable, std::move(callback));
}

void TcpConnection::call_when_ready(Readiness readiness, std::function<void()> callback) {
  const std::lock_guard lock(mutex_);
  if (is_exiting_) return;
  call_when_descriptor_ready(socket_.descriptor.get(), readiness, kWaitTimeout,
                             std::move(callback));
}

int TcpConnection::send_bytes(ByteView& bytes) {
  while (!bytes.empty() && output_error_ == 0) {
    const ssize_t size = ::send(socket_.descriptor.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      bytes.remove_prefix(size);
      sent_size_ += size;
    } else if (errno == EAGAIN) {
      return EAGAIN;
    } else if (errno != EINTR) {
      record_error(errno);
    }
  }
  return output_error_;
}

int TcpConnection::send_buffer() {
  ByteView unsent = ByteView(buffer_).substr(offset_);
  const int error = send_bytes(unsent);
  offset_ = buffer_.size() - unsent.size();
  // If the node is killed meanwhile, the peer must not take a part of the output for all of it.
  if (std::exchange(is_blocked_, error == EAGAIN) != (error == EAGAIN))
    set_option(socket_.descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = is_blocked_});
  if (is_blocked_) return error;
  buffer_.clear();
  offset_ = 0;
  if (buffer_.capacity() > 2 * kBufferSize) buffer_.shrink_to_fit();
  update_charge();
  return error;
}

void TcpConnection::update_charge() {
  const auto size = static_cast<int64_t>(buffer_.capacity());
  if (size != charged_size_)
    socket_.share->charge_memory(size - std::exchange(charged_size_, size));
}

int TcpConnection::record_result(int error) {
  is_error_raised_ |= error != 0 && error != EAGAIN;
  return error;
}

void TcpConnection::record_error(int error) {
  if (output_error_ == 0) output_error_ = error;
  // EPIPE follows an error that a read has recorded, or the peer's FIN after complete input.
  if (input_error_ == 0 && error != EPIPE) input_error_ = error;
}

void TcpConnection::abort_after_timeout() {
  record_error(ETIMEDOUT);
  send_buffer();
  // This resets the connection, and ends the waits for it.
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket_.descriptor.get(), &no_address, sizeof(no_address));
}

void TcpConnection::discard_input() {
  constexpr size_t kMaxDiscardedSize = 16 << 20;
  if (has_input_ended_) return;
  const ssize_t size = ::recv(socket_.descriptor.get(), nullptr, kMaxDiscardedSize, MSG_TRUNC);
  const bool has_failed = size < 0 && errno != EAGAIN && errno != EINTR;
  if (has_failed && input_error_ == 0) input_error_ = errno;
  has_input_ended_ = size == 0 || has_failed;
}

size_t TcpConnection::update_progress() {
  int unacknowledged_size = 0;
  ::ioctl(socket_.descriptor.get(), SIOCOUTQ, &unacknowledged_size);
  const uint64_t size = sent_size_ + has_sent_fin_ - unacknowledged_size;
  if (std::exchange(acknowledged_size_, size) != size) progress_time_ = Clock::now();
  return unacknowledged_size;
}

bool TcpConnection::has_stalled() const { return Clock::now() > progress_time_ + kPeerTimeout; }

/// Keepalive probes pause while output is in transit. TCP_USER_TIMEOUT would also end the
/// connection to a live peer that is only behind.
bool TcpConnection::has_peer_vanished() const {
  tcp_info information{};
  socklen_t size = sizeof(information);
  ::getsockopt(socket_.descriptor.get(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return information.tcpi_state != TCP_CLOSE &&
         (information.tcpi_retransmits > 0 || information.tcpi_probes > 1) &&
         std::chrono::milliseconds(information.tcpi_last_ack_recv) > kPeerTimeout;
}

void TcpConnection::schedule_delivery() {
  const Instant now = Clock::now();
  const Instant due_time =
      now + std::clamp<Duration>((now - progress_time_) / 8, kSendDelay, kMaxRetryDelay);
  if (due_time >= due_time_) return;
  due_time_ = due_time;
  Sender::get_instance().schedule_connection(shared_from_this(), due_time);
}

/// The peer may be this node, or a temporary server whose exit waits for its own output.
void TcpConnection::continue_discarding() {
  if (!is_exiting_ || !socket_.descriptor.is_open()) return;
  discard_input();
  progress_time_ = Clock::now();
  if (!has_input_ended_) schedule_delivery();
}

void TcpConnection::advance_delivery() {
  if (is_finished_) {
    due_time_ = Instant::max();
    return continue_discarding();
  }
  if (std::exchange(due_time_, Instant::max()) == Instant::max()) progress_time_ = Clock::now();
  const bool is_sent = send_buffer() != EAGAIN;
  if (is_sent && !has_sent_fin_ && (output_state_ == OutputState::kClosed || is_ending())) {
    ::shutdown(socket_.descriptor.get(), SHUT_WR);
    has_sent_fin_ = true;
  }
  if (is_sent && !is_ending()) return;
  // A peer that echoes takes no more output until its own has been read.
  if (!is_input_open_) discard_input();
  // After the end of the input, the kernel delivers the rest by itself.
  const size_t unacknowledged_size = update_progress();
  if (input_error_ != 0 && unacknowledged_size > size_t{has_sent_fin_}) record_error(input_error_);
  if (!is_sent || (unacknowledged_size > 0 && !has_input_ended_ && output_error_ == 0)) {
    if (!has_stalled() || !(is_ending() || has_peer_vanished())) return schedule_delivery();
    abort_after_timeout();
  }
  is_finished_ = is_ending();
  if (is_finished_ && output_error_ != 0 && !is_error_raised_)
    Sender::get_instance().record_loss(describe_file_error("write to", peer_name_, output_error_));
  if (!is_finished_) return;
  if (is_exiting_) return continue_discarding();  // Its ports may still be open.
  socket_.descriptor = FileDescriptor();
  socket_.reservation.reset();
}

std::vector<std::string> TcpConnection::list_closing_connections() {
  std::vector<std::string> names;
  for (const auto& connection : Sender::get_instance().list_connections()) {
    const std::lock_guard lock(connection->mutex_);
    if (connection->output_state_ != OutputState::kOpen && connection->due_time_ != Instant::max())
      names.push_back(connection->peer_name_);
  }
  return names;
}

void TcpConnection::end_connections() {
  for (const auto& connection : Sender::get_instance().list_connections()) {
    const std::lock_guard lock(connection->mutex_);
    connection->is_exiting_ = true;
    connection->is_input_open_ = false;
    connection->output_state_ = OutputState::kClosed;
    connection->advance_delivery();
  }
}

std::vector<std::string> TcpConnection::finish_connections() {
  end_connections();
  for (const auto& connection : Sender::get_instance().list_connections()) {
    for (std::unique_lock lock(connection->mutex_);
         connection->is_exiting_ && !connection->is_finished_; lock.lock()) {
      lock.unlock();
      std::this_thread::sleep_for(1ms);
    }
  }
  return Sender::get_instance().take_losses();
}

}  // namespace alate
