package io.qjfs.faulttests.history;

import static io.qjfs.faulttests.history.Result.FALSE;
import static io.qjfs.faulttests.history.Result.NOT_FOUND;
import static io.qjfs.faulttests.history.Result.TRUE;
import static io.qjfs.faulttests.history.Result.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinearizabilityCheckerTest {
  private static final List<String> A = List.of("a");
  private static final List<String> B = List.of("b");
  private static final Operation MKDIR_A = new Operation.Mkdirs(A, 0700, false);
  private static final Operation CREATE_A = new Operation.Create(A, 0600, false, true);
  private static final Operation DELETE_A = new Operation.Delete(A, true);
  private static final Operation RENAME_A_TO_B = new Operation.Rename(A, B);
  private static final Operation READ_A = new Operation.GetFileInfo(A);
  private static final Result DIRECTORY = createStatus(Result.Status.DIRECTORY, 0700);

  @Test
  void acceptsEitherOrderOfConcurrentCalls() {
    assertAccepted(
        createCall(0, 9, MKDIR_A, TRUE),
        createCall(1, 2, READ_A, NOT_FOUND),
        createCall(3, 4, READ_A, DIRECTORY));
  }

  @Test
  void rejectsAStaleReadOrALostChange() {
    assertRejected(createCall(0, 1, MKDIR_A, TRUE), createCall(2, 3, READ_A, NOT_FOUND));
  }

  @Test
  void rejectsAReadOfAChangeThatHasNotBegun() {
    assertRejected(createCall(0, 1, READ_A, DIRECTORY), createCall(2, 3, MKDIR_A, UNKNOWN));
  }

  @Test
  void rejectsAReadOfAChangeThatIsLaterLost() {
    assertRejected(
        createCall(0, 1, MKDIR_A, UNKNOWN),
        createCall(2, 3, READ_A, DIRECTORY),
        createCall(4, 5, READ_A, NOT_FOUND));
  }

  @Test
  void acceptsAnUnknownOutcomeThatAppliesLateOrNever() {
    for (Result lastRead : List.of(DIRECTORY, NOT_FOUND)) {
      assertAccepted(
          createCall(0, 1, MKDIR_A, UNKNOWN),
          createCall(2, 3, READ_A, NOT_FOUND),
          createCall(4, 5, READ_A, lastRead));
    }
  }

  @Test
  void rejectsAChangeThatIsAppliedTwice() {
    for (Result result : List.of(TRUE, UNKNOWN)) {
      assertRejected(
          createCall(0, 9, MKDIR_A, result),
          createCall(1, 2, DELETE_A, TRUE),
          createCall(10, 11, READ_A, DIRECTORY));
    }
    assertRejected(
        createCall(0, 9, CREATE_A, new Result.Allocated(8)),
        createCall(1, 2, READ_A, createStatus(7, 0600)));
  }

  @Test
  void rejectsAnAppliedChangeWhoseRetryReportsFailure() {
    assertRejected(
        createCall(0, 1, MKDIR_A, TRUE),
        createCall(2, 3, RENAME_A_TO_B, FALSE),
        createCall(4, 5, READ_A, NOT_FOUND));
  }

  @Test
  void rejectsTwoServersThatAcknowledgeConflictingChanges() {
    assertRejected(
        createCall(0, 1, MKDIR_A, TRUE),
        createCall(2, 5, DELETE_A, TRUE),
        createCall(3, 4, RENAME_A_TO_B, TRUE));
  }

  @Test
  void rejectsARenameThatIsNotAtomic() {
    assertRejected(
        createCall(0, 1, MKDIR_A, TRUE),
        createCall(2, 9, RENAME_A_TO_B, TRUE),
        createCall(3, 4, READ_A, NOT_FOUND),
        createCall(5, 6, new Operation.GetFileInfo(B), NOT_FOUND));
  }

  @Test
  void acceptsAddBlockAfterARenameButNotAfterADelete() {
    Call create = createCall(0, 1, CREATE_A, new Result.Allocated(7));
    Call addBlock = createCall(4, 5, new Operation.AddBlock(A, 7, 0), new Result.Allocated(99));
    assertAccepted(create, createCall(2, 3, RENAME_A_TO_B, TRUE), addBlock);
    assertRejected(create, createCall(2, 3, DELETE_A, TRUE), addBlock);
  }

  @Test
  void acceptsAFileThatClosesByItselfOnlyAfterRecoverLease() {
    Call create = createCall(0, 1, CREATE_A, new Result.Allocated(7));
    Call addBlock = createCall(2, 3, new Operation.AddBlock(A, 7, 0), new Result.Allocated(99));
    Call recover = createCall(4, 5, new Operation.RecoverLease(A), Result.RECOVERY_STARTED);
    Call read =
        createCall(
            6, 7, new Operation.GetBlockLocations(A), new Result.Blocks(List.of(99L), false));
    assertAccepted(create, addBlock, recover, read);
    assertRejected(create, addBlock, read);
    assertRejected(
        create, addBlock, recover, createCall(6, 7, new Operation.Complete(A, 7, 99), TRUE));
  }

  @Test
  void rejectsALostAclOrExtendedAttribute() {
    Call mkdir = createCall(0, 1, MKDIR_A, TRUE);
    assertRejected(
        mkdir,
        createCall(2, 3, new Operation.SetAcl(A, 5), TRUE),
        createCall(4, 5, new Operation.GetAcl(A), new Result.Value(0)));
    assertRejected(
        mkdir,
        createCall(2, 3, new Operation.SetXattr(A, 5, false), TRUE),
        createCall(4, 5, new Operation.GetXattr(A), new Result.Value(0)));
  }

  @Test
  void rejectsADeferredCompleteWithoutTheLease() {
    Call creation = createCall(0, 1, CREATE_A, new Result.Allocated(7));
    Call allocation = createCall(2, 3, new Operation.AddBlock(A, 7, 0), new Result.Allocated(9));
    Call complete = createCall(6, 7, new Operation.Complete(A, 7, 9), Result.FALSE);
    assertAccepted(creation, allocation, complete);
    assertRejected(creation, allocation, createCall(4, 5, DELETE_A, TRUE), complete);
  }

  @Test
  void acceptsLongConcurrentHistories() {
    for (int seed = 0; seed < 100; seed++) {
      assertAccepted(generateHistory(new SplittableRandom(seed), 600).toArray(Call[]::new));
    }
  }

  @Test
  void agreesWithExhaustiveSearchOnMutatedHistories() {
    int rejectedCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      var random = new SplittableRandom(seed);
      List<Call> history = generateHistory(random, 8);
      Call moved = history.remove(random.nextInt(history.size()));
      int start = random.nextInt(-30, 110);
      history.add(createCall(start, start + 1, moved.operation(), moved.result()));
      boolean expected = hasValidPermutation(NamespaceModel.INITIAL_STATE, history);
      assertThat(LinearizabilityChecker.findViolation(history).isEmpty())
          .as("seed=%d", seed)
          .isEqualTo(expected);
      rejectedCount += expected ? 0 : 1;
    }
    assertThat(rejectedCount).isBetween(500, 4500);
  }

  /**
   * Applies call i at time 10i, within a random interval. Two calls on average lose their reply.
   */
  private static List<Call> generateHistory(SplittableRandom random, int callCount) {
    List<Call> history = new ArrayList<>();
    ModelNode state = NamespaceModel.INITIAL_STATE;
    for (int index = 0; index < callCount; index++) {
      List<Operation> operations =
          List.of(
              MKDIR_A,
              CREATE_A,
              DELETE_A,
              RENAME_A_TO_B,
              READ_A,
              new Operation.Delete(B, true),
              new Operation.SetTag(A, index + 1),
              new Operation.GetListing(List.of()));
      Operation operation = operations.get(random.nextInt(operations.size()));
      NamespaceModel.Transition transition =
          NamespaceModel.applyCall(
              state, createCall(0, 0, operation, new Result.Allocated(index + 1)));
      state = transition.state();
      Result result = random.nextInt(callCount) < 2 ? UNKNOWN : transition.expected();
      history.add(
          createCall(
              10 * index - random.nextInt(25), 10 * index + random.nextInt(25), operation, result));
    }
    return history;
  }

  private static boolean hasValidPermutation(ModelNode state, List<Call> remaining) {
    for (Call call : remaining) {
      List<Call> others = new ArrayList<>(remaining);
      others.remove(call);
      NamespaceModel.Transition transition = NamespaceModel.applyCall(state, call);
      if (others.stream().allMatch(other -> other.getDeadlineNanos() >= call.startNanos())
          && NamespaceModel.matchesResult(transition.expected(), call.result())
          && hasValidPermutation(transition.state(), others)) {
        return true;
      }
    }
    return remaining.isEmpty();
  }

  private static Call createCall(long start, long end, Operation operation, Result result) {
    return new Call("client", operation, result, start, end);
  }

  private static Result createStatus(long fileId, int permission) {
    return new Result.Statuses(List.of(new Result.Status("", fileId, permission, 0, 0)));
  }

  private static void assertAccepted(Call... calls) {
    assertThat(LinearizabilityChecker.findViolation(List.of(calls))).isEmpty();
  }

  private static void assertRejected(Call... calls) {
    assertThat(LinearizabilityChecker.findViolation(List.of(calls)))
        .get()
        .asString()
        .contains("not linearizable");
  }
}
