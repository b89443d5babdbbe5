#include "job/folder_users.hpp"

#include <utility>

namespace relay::state {

std::optional<FolderUsers::Rival> FolderUsers::rival_of(std::int64_t number,
                                                        const std::string& folder) const {
  const auto found = by_folder_.find(folder);
  if (found == by_folder_.end()) return std::nullopt;
  const User& user = found->second;
  const bool is_retry = !user.is_finished && user.made_at_failure && number > *user.made_at_failure;
  if (user.number == number || is_retry) return std::nullopt;
  return Rival{user.number, user.has_worked};
}

void FolderUsers::take(std::int64_t number, const std::string& folder) {
  const bool goes_on = !rival_of(number, folder);
  User& user = by_folder_[folder];
  user = {{number, goes_on && user.has_worked}, /*is_in_recovery=*/true};
}

void FolderUsers::note_work(std::int64_t number) {
  for (auto& [folder, user] : by_folder_) user.has_worked |= user.number == number;
}

void FolderUsers::note_failure(std::int64_t made) {
  for (auto& [folder, user] : by_folder_) {
    if (user.number > made_outside_ && !user.made_at_failure) user.made_at_failure = made;
  }
}

void FolderUsers::begin_recovery(std::int64_t made) {
  made_outside_ = made;
  for (auto& [folder, user] : by_folder_) user.is_in_recovery = false;
}

void FolderUsers::end_recovery(bool has_failed) {
  for (auto& [folder, user] : by_folder_) {
    const bool may_be_made_again = has_failed && user.number > made_outside_;
    user.is_finished |= std::exchange(user.is_in_recovery, false) && !may_be_made_again;
  }
  made_outside_ = 0;
}

void FolderUsers::note_work_given_up() {
  for (auto& [folder, user] : by_folder_) user.is_finished = true;
}

}  // namespace relay::state
