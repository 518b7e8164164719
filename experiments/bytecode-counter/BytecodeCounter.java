import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Rewrites the classes below a directory so that they count their bytecodes, and so that the
 * benchmarks among them read that count instead of System.nanoTime.
 */
public final class BytecodeCounter {
  public static long count;

  private static final ClassDesc OWNER = ClassDesc.of("BytecodeCounter");

  public static void main(String[] arguments) throws Exception {
    try (var paths = Files.walk(Path.of(arguments[0]))) {
      for (Path path : paths.filter(file -> file.toString().endsWith(".class")).toList()) {
        boolean isBenchmark = path.getFileName().toString().contains("Benchmark");
        var transform = CodeTransform.ofStateful(() -> new Counting(isBenchmark));
        ClassFile format = ClassFile.of(ClassFile.DebugElementsOption.DROP_DEBUG);
        Files.write(
            path,
            format.transformClass(
                format.parse(path), ClassTransform.transformingMethodBodies(transform)));
      }
    }
  }

  private static final class Counting implements CodeTransform {
    private final boolean isBenchmark;
    private long pendingCount;

    Counting(boolean isBenchmark) {
      this.isBenchmark = isBenchmark;
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (isBenchmark) {
        if (element instanceof InvokeInstruction call && call.name().equalsString("nanoTime")) {
          code.getstatic(OWNER, "count", ConstantDescs.CD_long);
        } else {
          code.with(element);
        }
        return;
      }
      pendingCount += element instanceof Instruction ? 1 : 0;
      if (pendingCount > 0 && endsBasicBlock(element)) {
        code.getstatic(OWNER, "count", ConstantDescs.CD_long)
            .loadConstant(pendingCount)
            .ladd()
            .putstatic(OWNER, "count", ConstantDescs.CD_long);
        pendingCount = 0;
      }
      code.with(element);
    }

    private static boolean endsBasicBlock(CodeElement element) {
      return element instanceof LabelTarget
          || element instanceof BranchInstruction
          || element instanceof ReturnInstruction
          || element instanceof ThrowInstruction
          || element instanceof TableSwitchInstruction
          || element instanceof LookupSwitchInstruction;
    }
  }
}
