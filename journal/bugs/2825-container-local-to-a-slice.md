# Bug 2825: a container that was local to a slice gave "destroyed a conveyor"

**Found by** a model that tested Relay as a user.

**Cause.** Its conveyor was the first to notice, and knows nothing of slices.

**Fix.** The container looks first, and says where it should be made. To refuse its constructor was not chosen, since that would also refuse one that a job of one process keeps.

**Test.** `CalmOrNot.AContainerThatIsLocalToASliceIsToldWhereItBelongs`. **Cost:** none.
