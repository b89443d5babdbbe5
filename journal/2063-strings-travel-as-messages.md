# Strings travel as messages, in the mailbox that already carries bytes

## The problem

`Mailbox<std::pair<int, std::string>>` and `HashMap<Key, std::string, Assign>` did not compile. A user had to pack bytes for a `ByteMailbox`, and could not
put the result into a kept map, since a part has no insertion and `update_here()` took only plain items.

## The options

| Option | Verdict |
|---|---|
| A string of fixed capacity | It is an item, so all would work. But every update would take the longest string's bytes, and a `std::array<char, N>` already does that |
| Cut a string into updates of the map's own | Two senders' pieces would mix in one value |
| A second path for updates of any size | It would need its own rules for walks, overflow and commits |
| **A `ByteMailbox`, and at the owner a ticket that takes the path of `update_here()`** | Chosen. The ticket waits for a walk as any update does, and a `State` already keeps strings |

A struct's fields are written through the references that `RELAY_FIELDS` gives. Building it from a list of values would have been shorter, but the macro's
names may be in another order than the fields, and two strings would then trade places in silence.

## What is left

- Keys are still plain data. A gather can't read a `std::string`, and messages have no thread handles.
- Each message takes an allocation at its sender, and a map's takes two more at its owner.
- Messages that wait for a walk stay in memory, where plain updates go to a scratch file.
