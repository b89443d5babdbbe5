# Bug 1133: the numbers of relay-kmer's buckets could pass 16 bits

**Fixed, by reading only.** A review asked about it. Each attempt adds 256 to 2,048 buckets, and regroups for drains no longer count against the limit of 20. So 29 to 256 attempts could wrap a number.
The count now starts afresh before that. No test makes that many attempts.
